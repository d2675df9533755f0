//! A page server on a runtime of its own, so that dropping it is like killing its process.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tenure_node::{Node, NodeOptions};
use tenure_page_server::{Config, PageServer};
use tenure_protocol::messages::page_server::{
    CollectionReport, LogSource, PageServerError, PageServerRequest, PageServerResponse,
    PageServerService, Progress, ReadClass,
};
use tenure_protocol::page::{PageNumber, StartupImage};
use tenure_protocol::{CatalogId, Lsn, Peer, Revision, Role};
use tenure_rpc::Client;
use tokio::runtime::Runtime;

use super::reference::Reference;
use super::store::FaultyStore;
use super::{Cluster, DATABASE, OWNER, TEST_TIMEOUT, create_secret, wait_until};

pub struct TestServer {
    /// The log that the methods below refer to.
    pub source: LogSource,
    /// The catalog that their calls name.
    pub catalog: CatalogId,
    pub store: Arc<FaultyStore>,
    node: Node,
    data_directory: tempfile::TempDir,
    client: Client<PageServerService>,
    runtime: Option<Runtime>,
}

impl Drop for TestServer {
    fn drop(&mut self) {
        self.runtime.take().unwrap().shutdown_background();
    }
}

impl TestServer {
    pub async fn start(cluster: &Cluster, store: Arc<FaultyStore>, config: Config) -> Self {
        let data_directory = tempfile::tempdir_in(&cluster.directory).unwrap();
        let options = NodeOptions {
            node_id: format!("page-server-{}", rand::random::<u32>()),
            listen: "127.0.0.1:0".into(),
            advertise: None,
            controllers: vec![cluster.controller.address.clone()],
            secret_file: cluster.directory.path().join("secret"),
            node_tls: Default::default(),
            monitoring_listen: None,
            failure_domain: None,
        };
        let mut builder = tokio::runtime::Builder::new_multi_thread();
        let runtime = builder
            .worker_threads(2)
            .thread_name("page-server")
            .enable_all()
            .build()
            .unwrap();
        let (path, server_store) = (data_directory.path().to_owned(), Arc::clone(&store));
        let start_server = runtime.spawn(async move {
            let (node, listener) = Node::bind(&options, Role::PageServer).await.unwrap();
            let server = PageServer::start(&node, server_store, &path, config).unwrap();
            tokio::spawn(server.serve(listener));
            node
        });
        let node = start_server.await.unwrap();
        let client = Client::new(node.get_peer().into(), create_secret());
        Self {
            source: cluster.get_source(DATABASE),
            catalog: OWNER.catalog,
            store,
            node,
            data_directory,
            client,
            runtime: Some(runtime),
        }
    }

    pub async fn call(
        &self,
        request: PageServerRequest,
    ) -> Result<PageServerResponse, PageServerError> {
        self.client
            .call(&(Some(self.catalog), request), TEST_TIMEOUT * 2)
            .await
            .unwrap()
    }

    pub fn get_peer(&self) -> Peer {
        self.node.get_peer().clone()
    }

    pub fn list_notices(&self) -> Vec<String> {
        self.node.get_operator_channel().list_notices()
    }

    pub async fn attach_database(&self, generation: Revision) -> Result<(), PageServerError> {
        self.call(PageServerRequest::Attach {
            source: self.source.clone(),
            generation,
        })
        .await
        .map(drop)
    }

    pub async fn detach_database(&self, revision: Revision) {
        self.call(PageServerRequest::Detach {
            database: self.source.database,
            revision,
        })
        .await
        .unwrap();
    }

    pub async fn flush_database(
        &self,
        generation: Revision,
        lsn: Lsn,
    ) -> Result<(), PageServerError> {
        self.call(PageServerRequest::Flush {
            source: self.source.clone(),
            generation,
            lsn,
            is_log_end: false,
        })
        .await
        .map(drop)
    }

    pub async fn collect_garbage(
        &self,
        generation: Revision,
        retention: Duration,
    ) -> Result<CollectionReport, PageServerError> {
        let request = PageServerRequest::CollectGarbage {
            source: self.source.clone(),
            generation,
            retention_ms: retention.as_millis() as u64,
            pinned_lsn: None,
            is_stopped: false,
            released_lsn: Lsn::ZERO,
            leader_time_us: None,
        };
        match self.call(request).await? {
            PageServerResponse::Collected(report) => Ok(report),
            response => panic!("unexpected {response:?}"),
        }
    }

    pub async fn get_progress(&self) -> Progress {
        match self
            .call(PageServerRequest::GetProgress(vec![self.source.clone()]))
            .await
        {
            Ok(PageServerResponse::Progress(progress)) => progress[0],
            response => panic!("unexpected {response:?}"),
        }
    }

    pub async fn wait_for_upload(&self, lsn: Lsn) {
        wait_until("the LSN is uploaded", async || {
            self.get_progress().await.uploaded_lsn >= lsn
        })
        .await;
    }

    pub async fn get_startup_image(&self, lsn: Lsn) -> Result<StartupImage, PageServerError> {
        match self
            .call(PageServerRequest::GetStartupImage {
                is_log_end: false,
                source: self.source.clone(),
                lsn,
            })
            .await?
        {
            PageServerResponse::StartupImage(image) => Ok(image),
            response => panic!("unexpected {response:?}"),
        }
    }

    pub async fn get_pages(
        &self,
        page_numbers: Vec<PageNumber>,
        last_written_lsn: Lsn,
        lsn: Lsn,
    ) -> Result<Vec<Bytes>, PageServerError> {
        let source = self.source.clone();
        let request = PageServerRequest::GetPages {
            source,
            lsn,
            last_written_lsn,
            page_numbers,
            class: ReadClass::Miss,
        };
        match self.call(request).await? {
            PageServerResponse::Pages(pages) => Ok(pages),
            response => panic!("unexpected {response:?}"),
        }
    }

    /// Asserts that the size and every page at `lsn` equal the reference, unless a read fails.
    pub async fn check_state(
        &self,
        reference: &Reference,
        lsn: Lsn,
    ) -> Result<(), PageServerError> {
        let expected = reference.get_pages(lsn);
        let image = self.get_startup_image(lsn).await?;
        assert_eq!(
            (image.lsn, image.page_count as usize),
            (lsn, expected.len())
        );
        let page_numbers: Vec<_> = (1..=image.page_count).rev().collect();
        let pages = self.get_pages(page_numbers.clone(), lsn, lsn).await?;
        assert_eq!(pages.len(), expected.len());
        let image_pages = image.pages.into_iter().map(|page| (page.number, page.data));
        for (number, page) in page_numbers.into_iter().zip(pages).chain(image_pages) {
            assert!(
                page == expected[number as usize - 1][..],
                "page {number} differs at LSN {lsn}"
            );
        }
        Ok(())
    }

    /// Checks the state at every `step`-th LSN and at the end.
    pub async fn check_history(&self, reference: &Reference, step: usize) {
        for lsn in (0..=reference.get_end_lsn().0).rev().step_by(step) {
            self.check_state(reference, Lsn(lsn)).await.unwrap();
        }
    }

    pub fn get_disk_size(&self) -> u64 {
        let path = self.data_directory.path().join("block-cache");
        path.metadata().unwrap().len()
    }

    /// Inverts a byte in every kibibyte of the local disk, and returns the size of its contents.
    pub fn corrupt_disk(&self) -> usize {
        let path = self.data_directory.path().join("block-cache");
        let mut contents = std::fs::read(&path).unwrap();
        contents
            .iter_mut()
            .step_by(1024)
            .for_each(|byte| *byte = !*byte);
        std::fs::write(path, &contents).unwrap();
        contents.len()
    }
}
