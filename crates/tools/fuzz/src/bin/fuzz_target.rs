//! The libFuzzer program. `FUZZ_TARGET` names the target, so that all targets need only one link.
//! Without it, the program lists the targets. It writes the seeds to `FUZZ_SEED_DIRECTORY`, if set.

#![no_main]

use std::alloc::{GlobalAlloc, Layout, System};
use std::path::PathBuf;
use std::sync::LazyLock;

use lakeshared_fuzz::{TARGETS, Target};

/// A Parquet page can claim this size. libFuzzer's own allocation limit needs a sanitizer.
const MAX_ALLOCATION_BYTES: usize = 2 << 30;

struct LimitedAllocator;

// SAFETY: Each request either goes to `System` unchanged or fails.
unsafe impl GlobalAlloc for LimitedAllocator {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        if layout.size() > MAX_ALLOCATION_BYTES {
            return std::ptr::null_mut();
        }
        // SAFETY: The caller's guarantees for `layout` apply.
        unsafe { System.alloc(layout) }
    }

    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        if layout.size() > MAX_ALLOCATION_BYTES {
            return std::ptr::null_mut();
        }
        // SAFETY: The caller's guarantees for `layout` apply.
        unsafe { System.alloc_zeroed(layout) }
    }

    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        // SAFETY: `System` allocated `pointer` with `layout`.
        unsafe { System.dealloc(pointer, layout) }
    }
}

#[global_allocator]
static ALLOCATOR: LimitedAllocator = LimitedAllocator;

static TARGET: LazyLock<&Target> = LazyLock::new(|| {
    let Ok(name) = std::env::var("FUZZ_TARGET") else {
        TARGETS
            .iter()
            .for_each(|target| println!("{}", target.name));
        std::process::exit(0);
    };
    let target = TARGETS.iter().find(|target| target.name == name);
    target.unwrap_or_else(|| panic!("FUZZ_TARGET is {name:?}, which is not a target"))
});

fn write_seeds(target: &Target) -> anyhow::Result<()> {
    if let Some(output_directory) = std::env::var_os("FUZZ_SEED_DIRECTORY").map(PathBuf::from) {
        std::fs::create_dir_all(&output_directory)?;
        for (index, seed) in (target.build_seeds)()?.iter().enumerate() {
            std::fs::write(output_directory.join(format!("seed-{index}")), seed)?;
        }
    }
    Ok(())
}

libfuzzer_sys::fuzz_target!(
    init: {
        // libFuzzer's panic hook aborts even for a panic that the Parquet reader turns into an
        // error. Without the hook, a panic that leaves the target still aborts.
        drop(std::panic::take_hook());
        write_seeds(&TARGET).expect("cannot write the seeds");
    },
    |input: &[u8]| {
        let _ = (TARGET.parse_input)(input);
    }
);
