//! Generates the layouts of the hook tables from the patched PostgreSQL headers.

use std::env;
use std::error::Error;
use std::path::Path;
use std::process::Command;

fn main() -> Result<(), Box<dyn Error>> {
    println!("cargo:rerun-if-env-changed=PGRX_PG_CONFIG_PATH");
    let output = Command::new(env::var("PGRX_PG_CONFIG_PATH")?)
        .arg("--includedir-server")
        .output()?;
    let include_directory = String::from_utf8(output.stdout)?;
    bindgen::builder()
        .header("hooks.h")
        .clang_arg(format!("-I{}", include_directory.trim_end()))
        .allowlist_type("CommitHooks|ExternalStorageRoutine|PQcommMethods|ReaderHooks|SlotHooks")
        .allowlist_type("SurgeryHooks|TempTableHooks|TimeoutId")
        .allowlist_var("(First|Last)Private.*")
        .rustified_enum("PrivateXidStatus")
        .wrap_unsafe_ops(true)
        .allowlist_type("BTScanInsertData|BTScanOpaqueData")
        .generate_comments(false)
        .parse_callbacks(Box::new(bindgen::CargoCallbacks::new()))
        .generate()?
        .write_to_file(Path::new(&env::var("OUT_DIR")?).join("headers.rs"))?;
    Ok(())
}
