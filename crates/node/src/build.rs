//! The build that this process runs.
//!
//! A test emulates another build with a file `build` in `TENURE_FAILPOINT_DIR`, which has a name, an
//! oldest and a newest version. A process reads it once, as it loads its binary once, and then
//! decodes no message and no catalog of a newer version. A release build ignores the file.

use std::sync::LazyLock;

use tenure_protocol::{Build, VersionRange};

pub fn get_build() -> &'static Build {
    static BUILD: LazyLock<Build> = LazyLock::new(|| read_emulated_build().unwrap_or_default());
    &BUILD
}

fn read_emulated_build() -> Option<Build> {
    let directory = std::env::var_os("TENURE_FAILPOINT_DIR").filter(|_| cfg!(debug_assertions))?;
    let text = std::fs::read_to_string(std::path::Path::new(&directory).join("build")).ok()?;
    let [name, oldest, newest] = Vec::from_iter(text.split_whitespace())[..] else {
        return None;
    };
    Some(Build {
        name: name.into(),
        versions: VersionRange::new(oldest.parse().ok()?, newest.parse().ok()?),
    })
}
