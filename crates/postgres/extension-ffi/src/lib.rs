//! PostgreSQL declarations that the extension crates share.

pub mod shared_memory;
pub mod unguarded;

/// The hook tables as the C headers define them, for [`assert_layout`].
#[allow(nonstandard_style, clippy::all, clippy::undocumented_unsafe_blocks)]
pub mod headers {
    include!(concat!(env!("OUT_DIR"), "/headers.rs"));
}

/// Fails the build unless a Rust structure has the size of a structure in [`headers`], and each of
/// its fields has the offset of the C field with the same name, or with the name after `=`.
///
/// The Rust structures are written by hand to state which functions can be null or can unwind.
#[macro_export]
macro_rules! assert_layout {
    ($rust_type:ident = $c_type:ident { $($field:ident $(= $c_field:ident)?),* $(,)? }) => {
        const _: () = {
            assert!(size_of::<$rust_type>() == size_of::<$crate::headers::$c_type>());
            $(assert!(
                std::mem::offset_of!($rust_type, $field)
                    == $crate::assert_layout!(@offset $c_type $($c_field)? $field)
            );)*
            // The pattern does not compile if a field is missing from the list.
            let _ = |$rust_type { $($field: _),* }: $rust_type| ();
        };
    };
    (@offset $c_type:ident $c_field:ident $($field:ident)?) => {
        std::mem::offset_of!($crate::headers::$c_type, $c_field)
    };
}
