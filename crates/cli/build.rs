//! Aligns the executable's segments, so that its code can be mapped with huge pages.

fn main() {
    println!("cargo::rustc-link-arg-bins=-Wl,-z,max-page-size=0x200000,-z,separate-code");
}
