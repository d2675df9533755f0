//! Makes this build's processes report another name and support other cluster versions.

use super::TestCluster;

/// A build's name, oldest version and newest version.
pub type Build = (&'static str, u16, u16);

pub const OLD_BUILD: Build = ("old", 6, 6);

impl TestCluster {
    pub async fn start_old_build(arguments: &[&str]) -> Self {
        let mut cluster = Self::new(arguments, &[]);
        cluster.install_build(OLD_BUILD);
        cluster.start_again().await;
        cluster
    }

    /// Every process that starts from now on runs this build.
    pub fn install_build(&self, (name, oldest, newest): Build) {
        let path = self.get_data_path().join("build");
        std::fs::write(path, format!("{name} {oldest} {newest}")).unwrap();
    }
}
