//! What the holders of each advisory lock have committed, which tells how new the next one's snapshot must be.

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use tenure_protocol::{Lsn, SessionId};

use super::AdvisoryKey;

const MAX_KEY_COUNT: usize = 1024;

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct ReleaseHistory {
    releases: FxHashMap<AdvisoryKey, Release>,
    /// No release that `releases` lacks was later.
    pruned_lsn: Lsn,
    /// The last commit of each session since it has held session-level locks.
    holder_commit_lsns: FxHashMap<SessionId, Option<Lsn>>,
}

#[derive(Clone, Serialize, Deserialize)]
struct Release {
    session: SessionId,
    lsn: Lsn,
    lsn_of_others: Lsn,
}

impl ReleaseHistory {
    pub(super) fn add_holder(&mut self, session: SessionId) {
        self.holder_commit_lsns.entry(session).or_default();
    }

    pub(super) fn record_commit(&mut self, session: SessionId, lsn: Lsn) {
        if let Some(commit_lsn) = self.holder_commit_lsns.get_mut(&session) {
            *commit_lsn = Some(lsn);
        }
    }

    pub(super) fn record_session_release(
        &mut self,
        key: AdvisoryKey,
        session: SessionId,
        is_last: bool,
    ) {
        if let Some(&Some(lsn)) = self.holder_commit_lsns.get(&session) {
            self.record_release(key, session, lsn);
        }
        if is_last {
            self.holder_commit_lsns.remove(&session);
        }
    }

    /// `lsn` is that of the session's last commit under the lock.
    pub(super) fn record_release(&mut self, key: AdvisoryKey, session: SessionId, lsn: Lsn) {
        let lsn_of_others = self.get_required_lsn(key, session);
        let release = Release {
            session,
            lsn: lsn.max(lsn_of_others),
            lsn_of_others,
        };
        self.releases.insert(key, release);
        if self.releases.len() > MAX_KEY_COUNT {
            let mut lsns = Vec::from_iter(self.releases.values().map(|release| release.lsn));
            let median_lsn = *lsns.select_nth_unstable(MAX_KEY_COUNT / 2).1;
            self.releases.retain(|_, release| release.lsn > median_lsn);
            self.pruned_lsn = self.pruned_lsn.max(median_lsn);
        }
    }

    /// Returns an LSN that includes all that sessions other than `session` committed under the lock.
    pub fn get_required_lsn(&self, key: AdvisoryKey, session: SessionId) -> Lsn {
        match self.releases.get(&key) {
            Some(release) if release.session == session => release.lsn_of_others,
            Some(release) => release.lsn,
            None => self.pruned_lsn,
        }
    }
}
