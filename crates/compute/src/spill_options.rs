//! Where large transactions spill, and from which size.

use std::path::{Path, PathBuf};

use tenure_engine::{DatabaseConfig, Limits};

#[derive(Clone, Debug, clap::Args)]
pub struct SpillOptions {
    /// The directory for the unnamed files of large transactions. It should be on a disk [default: TMPDIR, or /var/tmp]
    #[arg(long, env = "TENURE_SPILL_DIR", value_name = "DIR")]
    pub spill_dir: Option<PathBuf>,
    /// The size of a transaction's changed pages beyond which they go to that directory
    #[arg(long, env = "TENURE_SPILL_THRESHOLD_KIB", value_name = "KIB")]
    #[arg(default_value_t = (Limits::default().spill_threshold_bytes >> 10) as u32)]
    #[arg(value_parser = clap::value_parser!(u32).range(64..=128 << 10))]
    pub spill_threshold_kib: u32,
}

impl SpillOptions {
    /// Leaks the directory's path, so a process calls it once.
    pub(crate) fn apply_to(&self, config: &mut DatabaseConfig) {
        // Unlike `/tmp`, `/var/tmp` is not in memory.
        let temp_directory = std::env::var_os("TMPDIR").filter(|path| !path.is_empty());
        let directory = self.spill_dir.clone().or(temp_directory.map(PathBuf::from));
        config.spill_directory = directory.map_or(Path::new("/var/tmp"), |path| path.leak());
        config.limits.spill_threshold_bytes = (self.spill_threshold_kib as usize) << 10;
    }
}
