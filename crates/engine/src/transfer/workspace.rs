//! A workspace in the form in which it is copied: its pages and rows ahead, and the rest at the freeze.

use std::borrow::Cow;
use std::rc::{Rc, Weak};
use std::sync::Arc;

use bytes::Bytes;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use tenure_protocol::page::{PAGE_SIZE, Page};
use tenure_protocol::statement::CursorId;

use crate::EngineError;
use crate::locks::RowWrite;
use crate::memory::{MemoryAccount, Reservation};
use crate::pages::{PrivatePages, Snapshot, StampedPage};
use crate::transaction::{
    Cursor, LoggedStep, Residence, Savepoint, Workspace, WriteSet, WriteSummary,
};

/// What the candidate has of a session's workspace. A later transaction shares nothing with it.
#[derive(Default)]
pub(super) struct SentWorkspace {
    /// Identifies the workspace, which a replay replaces.
    snapshot: Weak<Snapshot>,
    /// Later pages have greater stamps.
    last_stamp: u64,
    row_count: usize,
    pub size: usize,
}

/// The large parts of a workspace that the candidate lacks.
#[derive(Serialize, Deserialize)]
pub(super) struct WorkspaceDelta<'a> {
    /// The stamps of the earlier pages that are still in use.
    retained_stamps: Vec<u64>,
    new_pages: Vec<(u64, Bytes)>,
    first_row_index: usize,
    rows: Cow<'a, [RowWrite]>,
    total_size: usize,
}

#[derive(Serialize, Deserialize)]
pub(super) struct WorkspaceImage<'a> {
    delta: WorkspaceDelta<'a>,
    page_stamps: PrivatePages<u64>,
    write_summary: WriteSummary,
    savepoints: Vec<Savepoint>,
    cursors: Vec<(CursorId, CursorImage)>,
    has_unchecked_foreign_key: bool,
}

#[derive(Serialize, Deserialize)]
enum CursorImage {
    Evicted(Box<LoggedStep>),
    Buffered(Bytes, Option<u64>),
}

#[derive(Default)]
pub(super) struct StagedWorkspace {
    pages: FxHashMap<u64, StampedPage>,
    rows: Vec<RowWrite>,
    reservation: Option<Reservation>,
}

fn get_snapshot(workspace: &Workspace) -> &Rc<Snapshot> {
    (workspace.snapshot.as_ref()).expect("only a workspace with a snapshot is copied")
}

fn get_stamp(page: &StampedPage) -> u64 {
    page.get_stamp().into()
}

impl SentWorkspace {
    pub fn new(workspace: &Workspace) -> Self {
        let snapshot = get_snapshot(workspace);
        let last_stamp = snapshot
            .get_private_pages()
            .iter_versions()
            .map(get_stamp)
            .max();
        Self {
            snapshot: Rc::downgrade(snapshot),
            last_stamp: last_stamp.unwrap_or(0),
            row_count: workspace.write_set.get_rows().len(),
            size: workspace.get_size(),
        }
    }

    /// Returns about the size of the result of [`Self::create_delta`].
    pub fn measure_delta(&self, workspace: &Workspace) -> usize {
        let pages = get_snapshot(workspace).get_private_pages();
        let new_pages = pages
            .iter_versions()
            .filter(|page| get_stamp(page) > self.last_stamp);
        let new_rows = &workspace.write_set.get_rows()[self.count_sent_rows(workspace)..];
        new_pages.count() * PAGE_SIZE + new_rows.iter().map(RowWrite::get_size).sum::<usize>()
    }

    pub fn create_delta<'a>(&self, workspace: &'a Workspace) -> WorkspaceDelta<'a> {
        let (mut retained_stamps, mut new_pages) = (Vec::new(), Vec::new());
        for page in get_snapshot(workspace).get_private_pages().iter_versions() {
            match get_stamp(page) {
                stamp if stamp <= self.last_stamp => retained_stamps.push(stamp),
                stamp => new_pages.push((stamp, Bytes::copy_from_slice(&**page))),
            }
        }
        let first_row_index = self.count_sent_rows(workspace);
        WorkspaceDelta {
            retained_stamps,
            new_pages,
            first_row_index,
            rows: Cow::Borrowed(&workspace.write_set.get_rows()[first_row_index..]),
            total_size: workspace.get_size(),
        }
    }

    pub fn create_image<'a>(&self, workspace: &'a Workspace) -> WorkspaceImage<'a> {
        let copy_cursor = |(id, cursor): &(CursorId, Cursor)| match cursor {
            Cursor::Evicted(logged) => (*id, CursorImage::Evicted(logged.clone())),
            Cursor::Buffered { rows, change_count } => {
                (*id, CursorImage::Buffered(rows.clone(), *change_count))
            }
            Cursor::Streaming(_) => {
                unreachable!("a workspace with a streaming cursor is not copied")
            }
        };
        let pages = get_snapshot(workspace).get_private_pages();
        WorkspaceImage {
            delta: self.create_delta(workspace),
            page_stamps: (pages.try_map_pages(|page| Some(get_stamp(page))))
                .expect("every page has a stamp"),
            write_summary: workspace.write_set.get_summary().clone(),
            savepoints: workspace.savepoints.clone(),
            cursors: workspace.cursors.iter().map(copy_cursor).collect(),
            has_unchecked_foreign_key: workspace.has_unchecked_foreign_key,
        }
    }

    fn count_sent_rows(&self, workspace: &Workspace) -> usize {
        match self.snapshot.as_ptr() == Rc::as_ptr(get_snapshot(workspace)) {
            true => self.row_count,
            false => 0,
        }
    }
}

impl StagedWorkspace {
    pub fn apply_delta(
        &mut self,
        delta: WorkspaceDelta<'_>,
        account: &Arc<MemoryAccount>,
    ) -> Result<(), EngineError> {
        self.reservation = None;
        let reservation = Reservation::try_new(account, delta.total_size);
        self.reservation = Some(reservation.map_err(EngineError::TransferMemory)?);
        let retained_pages = (delta.retained_stamps.iter()).map(|it| self.pages.remove_entry(it));
        let new_pages = delta.new_pages.into_iter().map(|(stamp, data)| {
            Some((
                stamp,
                StampedPage::copy_from(<&Page>::try_from(&*data).ok()?),
            ))
        });
        let pages = retained_pages.chain(new_pages).collect::<Option<_>>();
        self.pages = (pages.filter(|_| delta.first_row_index <= self.rows.len()))
            .ok_or_else(create_incomplete_error)?;
        self.rows.truncate(delta.first_row_index);
        self.rows.extend(delta.rows.into_owned());
        Ok(())
    }

    /// Completes `workspace`, which is unbuilt and has its snapshot.
    pub fn install_image(
        mut self,
        image: WorkspaceImage<'_>,
        workspace: &mut Workspace,
        account: &Arc<MemoryAccount>,
    ) -> Result<(), EngineError> {
        self.apply_delta(image.delta, account)?;
        let pages = image
            .page_stamps
            .try_map_pages(|stamp| self.pages.remove(stamp));
        let (snapshot, pages) =
            (workspace.snapshot.as_ref().zip(pages)).ok_or_else(create_incomplete_error)?;
        snapshot.replace_private_pages(pages);
        let create_cursor = |(id, image)| match image {
            CursorImage::Evicted(logged) => (id, Cursor::Evicted(logged)),
            CursorImage::Buffered(rows, change_count) => {
                (id, Cursor::Buffered { rows, change_count })
            }
        };
        workspace.residence = Residence::Detached;
        workspace.savepoints = image.savepoints;
        workspace.cursors = image.cursors.into_iter().map(create_cursor).collect();
        workspace.has_unchecked_foreign_key = image.has_unchecked_foreign_key;
        workspace.write_set = WriteSet::from_parts(self.rows, image.write_summary);
        workspace.reserve_memory(workspace.get_size(), account);
        Ok(())
    }
}

fn create_incomplete_error() -> EngineError {
    EngineError::InvalidTransfer("a workspace refers to a page or row that was not sent".into())
}
