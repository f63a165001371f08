//! Aligns the executable's segments, so that its code can be mapped with huge pages.

fn main() {
    println!("cargo::rustc-link-arg-bins=-Wl,-z,max-page-size=0x200000");
    // Zig, which links the portable wheel, refuses this flag.
    if !std::env::var("RUSTC_LINKER").is_ok_and(|linker| linker.contains("zig")) {
        println!("cargo::rustc-link-arg-bins=-Wl,-z,separate-code");
    }
}
