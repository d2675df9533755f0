//! A directory store must never report a database that has an index as empty, and an object of
//! several parts must be read and deleted whole.

use std::fs;
use std::io::{BufRead, BufReader, Write};
use std::net::TcpListener;
use std::path::PathBuf;

use object_store::aws::AmazonS3Builder;
use tempfile::TempDir;
use tenure_protocol::{CatalogId, Epoch, StoreOwner};

use super::*;
use crate::StorageError;
use crate::index::{Index, IndexVersion};
use crate::store_client::{SYNCED_PATHS, open_object_store};

const DATABASE: DatabaseId = DatabaseId(1);

/// Returns the storage and the directory of the indexes of `DATABASE`, which holds the file `1-1`.
fn open_directory_storage(root: &TempDir) -> (Arc<Storage>, PathBuf) {
    let object_directory = root.path().join("objects");
    let index_directory = object_directory.join(format!("{DATABASE}/indexes"));
    fs::create_dir_all(&index_directory).unwrap();
    fs::write(index_directory.join("1-1"), "").unwrap();
    let object_store = open_object_store(object_directory.to_str().unwrap()).unwrap();
    let config = Config {
        object_directory: Some(object_directory),
        ..Config::default()
    };
    let storage = Storage::open(object_store, &root.path().join("cache"), &config).unwrap();
    (storage, index_directory)
}

#[tokio::test]
async fn listing_is_never_empty_while_indexes_are_replaced() {
    let root = TempDir::new().unwrap();
    let (storage, index_directory) = open_directory_storage(&root);
    let uploader = std::thread::spawn(move || {
        let get_path = |sequence| index_directory.join(format!("1-{sequence}"));
        for sequence in 1..5_000 {
            fs::hard_link(get_path(sequence), get_path(sequence + 1)).unwrap();
            fs::remove_file(get_path(sequence)).unwrap();
        }
    });
    let mut empty_listing_count = 0;
    while !uploader.is_finished() {
        let versions = storage.list_indexes(DATABASE).await.unwrap();
        empty_listing_count += usize::from(versions.is_empty());
    }
    uploader.join().unwrap();
    assert_eq!(empty_listing_count, 0);
}

#[tokio::test]
async fn index_whose_metadata_is_unreadable_is_an_error() {
    let root = TempDir::new().unwrap();
    let (storage, index_directory) = open_directory_storage(&root);
    let path = index_directory.join("1-1");
    fs::remove_file(&path).unwrap();
    std::os::unix::fs::symlink("missing", path).unwrap();
    let result = storage.read_newest_index(DATABASE).await;
    assert!(result.is_err(), "{result:?}");
}

#[tokio::test]
async fn listing_omits_staged_files_and_accepts_a_missing_directory() {
    let root = TempDir::new().unwrap();
    let (storage, index_directory) = open_directory_storage(&root);
    fs::write(index_directory.join("1-2#1"), "").unwrap();
    let versions = storage.list_indexes(DATABASE).await.unwrap();
    assert_eq!(
        Vec::from_iter(versions.iter().map(ToString::to_string)),
        ["1-1"]
    );
    assert_eq!(storage.list_indexes(DatabaseId(2)).await.unwrap(), []);
}

#[tokio::test]
async fn missing_or_replaced_root_fails_listings_writes_and_deletions() {
    let root = TempDir::new().unwrap();
    let (storage, _) = open_directory_storage(&root);
    let (store_path, moved_path) = (root.path().join("objects"), root.path().join("moved"));
    let build_owner = |cluster_id| StoreOwner {
        catalog: CatalogId {
            cluster_id,
            epoch: Epoch::ZERO,
        },
        store_id: 0,
    };
    storage
        .ownership
        .create_owner(build_owner(1))
        .await
        .unwrap();
    let storage = storage.with_owner(
        storage
            .ownership
            .read_owner_object()
            .await
            .unwrap()
            .unwrap(),
    );
    fs::rename(&store_path, &moved_path).unwrap();
    let assert_refusals = async |expected: &str| {
        for result in [
            storage.list_indexes(DATABASE).await.map(drop),
            storage.list_databases().await.map(drop),
            storage.delete_database(DATABASE, &[]).await,
            storage.write_index(DATABASE, &Index::default()).await,
            storage.ensure_tombstone(DATABASE, "name").await,
        ] {
            assert!(result.unwrap_err().to_string().contains(expected));
        }
    };
    assert_refusals("unmounted").await;
    fs::create_dir(&store_path).unwrap();
    assert_refusals("unmounted").await;
    storage
        .ownership
        .create_owner(build_owner(2))
        .await
        .unwrap();
    assert_refusals("now belongs to cluster 0000000000000002").await;
    assert_eq!(fs::read_dir(&store_path).unwrap().count(), 1);
    fs::remove_dir_all(&store_path).unwrap();
    fs::rename(&moved_path, &store_path).unwrap();
    assert_eq!(storage.list_indexes(DATABASE).await.unwrap().len(), 1);
}

const BLOCK_SIZE: usize = 5 << 20;

/// Writes seven blocks, which fill two parts and start a third.
async fn write_large_object(storage: &Arc<Storage>) -> (ObjectWriter, Vec<BlockPointer>) {
    let mut writer = storage.create_writer(DATABASE, IndexVersion::default());
    let write_blocks = move || {
        let blocks = (0..7).map(|value| vec![value; BLOCK_SIZE]);
        let pointers = blocks.map(|block| writer.write_block(&block).unwrap());
        let pointers = pointers.collect();
        (writer, pointers)
    };
    tokio::task::spawn_blocking(write_blocks).await.unwrap()
}

fn count_layer_files(index_directory: &Path) -> usize {
    let entries = fs::read_dir(index_directory.with_file_name("layers"));
    entries.map_or(0, Iterator::count)
}

#[tokio::test]
async fn object_of_several_parts_is_read_and_deleted_whole() {
    let root = TempDir::new().unwrap();
    let (storage, index_directory) = open_directory_storage(&root);
    let (writer, mut pointers) = write_large_object(&storage).await;
    let finish = tokio::task::spawn_blocking(|| writer.finish());
    let object = finish.await.unwrap().unwrap();
    assert_eq!(count_layer_files(&index_directory), 3);

    pointers.swap(0, 6);
    let blocks = storage.read_blocks(object, &pointers).await.unwrap();
    assert!(blocks == [6, 1, 2, 3, 4, 5, 0].map(|value| vec![value; BLOCK_SIZE]));

    let objects = storage.list_objects(DATABASE).await.unwrap();
    assert_eq!(Vec::from_iter(&objects), [&object]);
    let deletion = storage.delete_objects(DATABASE, &objects);
    deletion.await.unwrap();
    assert_eq!(count_layer_files(&index_directory), 0);
}

#[tokio::test]
async fn concurrent_reads_of_a_directory_take_few_threads() {
    let root = TempDir::new().unwrap();
    let (storage, _) = open_directory_storage(&root);
    let (writer, pointers) = write_large_object(&storage).await;
    let finish = tokio::task::spawn_blocking(|| writer.finish());
    let object = finish.await.unwrap().unwrap();
    let count_threads = move || {
        let (sender, receiver) = std::sync::mpsc::channel();
        let mut builder = tokio::runtime::Builder::new_current_thread();
        builder.on_thread_start(move || {
            sender.send(()).unwrap();
            // No thread becomes idle while the reads start, as on a slow disk.
            std::thread::sleep(std::time::Duration::from_millis(100));
        });
        let read_block = async |_| storage.fetch_blocks(object, &pointers[..1]).await.map(drop);
        let reads = futures::future::try_join_all((0..100).map(read_block));
        builder.build().unwrap().block_on(reads).unwrap();
        receiver.try_iter().count()
    };
    let thread_count = tokio::task::spawn_blocking(count_threads).await.unwrap();
    // A thread becomes idle only after it has returned its result.
    assert!(thread_count <= 4 * MAX_FILE_READ_COUNT, "{thread_count}");
}

#[tokio::test]
async fn dropped_writer_deletes_its_parts() {
    let root = TempDir::new().unwrap();
    let (storage, index_directory) = open_directory_storage(&root);
    let (writer, _) = write_large_object(&storage).await;
    storage.write_barrier.wait_for_writes(DATABASE).await;
    assert_eq!(count_layer_files(&index_directory), 2);
    drop(writer);
    // The task that deletes them holds the other reference.
    while Arc::strong_count(&storage) > 1 {
        tokio::task::yield_now().await;
    }
    assert_eq!(count_layer_files(&index_directory), 0);
}

/// Answers one request as S3 does for a range that starts at 0 and ends after a 4-byte object.
fn serve_short_range(listener: TcpListener) {
    let (mut socket, _) = listener.accept().unwrap();
    let mut lines = BufReader::new(&socket).lines();
    lines.find(|line| line.as_ref().unwrap().is_empty());
    let response = "HTTP/1.1 206 Partial Content\r\nContent-Length: 4\r\n\
                    Content-Range: bytes 0-3/4\r\nETag: \"1\"\r\n\
                    Last-Modified: Mon, 01 Jan 2024 00:00:00 GMT\r\n\r\ndata";
    socket.write_all(response.as_bytes()).unwrap();
}

fn open_s3_storage(root: &TempDir, serve: fn(TcpListener)) -> Arc<Storage> {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let object_store = AmazonS3Builder::new()
        .with_endpoint(format!("http://{}", listener.local_addr().unwrap()))
        .with_bucket_name("bucket")
        .with_access_key_id("key")
        .with_secret_access_key("secret")
        .with_retry(object_store::RetryConfig {
            max_retries: 0,
            ..Default::default()
        })
        .with_allow_http(true);
    std::thread::spawn(move || serve(listener));
    Storage::open(
        Arc::new(object_store.build().unwrap()),
        root.path(),
        &Config::default(),
    )
    .unwrap()
}

/// Reports success for two writes and a deletion, whatever their conditions.
fn serve_without_conditions(listener: TcpListener) {
    let body = "<DeleteResult><Deleted><Key>probe</Key></Deleted></DeleteResult>";
    for socket in listener.incoming().take(3) {
        let mut socket = socket.unwrap();
        BufReader::new(&socket)
            .lines()
            .find(|line| line.as_ref().unwrap().is_empty());
        let head = "HTTP/1.1 200 OK\r\nETag: \"1\"\r\nConnection: close";
        write!(
            socket,
            "{head}\r\nContent-Length: {}\r\n\r\n{body}",
            body.len()
        )
        .unwrap();
        // Closing with unread input would reset the connection.
        let _ = std::io::copy(&mut socket, &mut std::io::sink());
    }
}

#[tokio::test]
async fn a_server_that_ignores_conditions_is_detected() {
    let root = TempDir::new().unwrap();
    let storage = open_s3_storage(&root, serve_without_conditions);
    assert!(
        !storage
            .ownership
            .supports_conditional_writes()
            .await
            .unwrap()
    );
}

#[tokio::test]
async fn truncated_s3_object_is_reported_as_corrupt() {
    let root = TempDir::new().unwrap();
    let storage = open_s3_storage(&root, serve_short_range);
    let object = ObjectId {
        owner: DATABASE,
        version: IndexVersion::default(),
        nonce: 1,
    };
    let pointers = [0, 100].map(|offset| BlockPointer::new(0, offset, &[0; 100]));
    let result = storage.fetch_blocks(object, &pointers).await;
    assert!(
        matches!(result, Err(StorageError::Corrupt(_))),
        "{result:?}"
    );
}

#[tokio::test]
async fn a_veto_holds_although_another_restore_announces_itself() {
    let root = TempDir::new().unwrap();
    let (storage, _) = open_directory_storage(&root);
    let veto_and_repeat = async {
        while !storage.ownership.is_restore_requested().await.unwrap() {}
        storage.ownership.delete_restore_request().await.unwrap();
        storage.ownership.wait_for_veto().await
    };
    let (first, second) = tokio::join!(storage.ownership.wait_for_veto(), veto_and_repeat);
    assert_eq!((first.is_ok(), second.is_ok()), (false, true));
}

/// Returns the sorted paths in the store of `root` that were synced since the last call.
fn take_synced_paths(root: &TempDir) -> Vec<String> {
    let store = root.path().join("objects");
    let mut synced_paths = SYNCED_PATHS.lock();
    let paths = synced_paths.extract_if(.., |path| path.starts_with(&store));
    let mut names =
        Vec::from_iter(paths.map(|it| it.strip_prefix(&store).unwrap().display().to_string()));
    names.sort();
    names.dedup();
    names
}

#[tokio::test]
async fn names_and_deletions_are_synced_whoever_created_their_directories() {
    let root = TempDir::new().unwrap();
    let (storage, _) = open_directory_storage(&root);
    take_synced_paths(&root);
    let (database, indexes) = (&*DATABASE.to_string(), &*format!("{DATABASE}/indexes"));
    storage.client.sync_store().await.unwrap();
    assert_eq!(
        take_synced_paths(&root),
        ["", database, indexes, &format!("{indexes}/1-1")]
    );

    let index = Index::default();
    storage.write_index(DATABASE, &index).await.unwrap();
    assert_eq!(take_synced_paths(&root), ["", database, indexes]);
    storage.delete_index(DATABASE, index.version).await.unwrap();
    assert_eq!(take_synced_paths(&root), [indexes]);
    for _ in 0..2 {
        storage.ensure_tombstone(DATABASE, "shop").await.unwrap();
        assert_eq!(take_synced_paths(&root), ["", "deleted"]);
    }
}

#[test]
#[cfg(target_os = "linux")]
fn no_directory_above_the_mount_point_is_synced() {
    let root = TempDir::new_in("/dev/shm").unwrap();
    open_directory_storage(&root);
    let is_synced = |path: &str| SYNCED_PATHS.lock().contains(&path.into());
    assert!(is_synced("/dev/shm") && !is_synced("/dev"));
}

#[tokio::test]
#[cfg(target_os = "linux")]
async fn only_the_writes_that_free_space_go_ahead_of_the_reserve() {
    let root = TempDir::new().unwrap();
    let (storage, _) = open_directory_storage(&root);
    std::os::unix::fs::symlink("/dev/full", root.path().join("objects/reserve")).unwrap();
    let index = Index::default();
    storage.write_index(DATABASE, &index).await.unwrap_err();
    storage
        .with_reserve()
        .write_index(DATABASE, &index)
        .await
        .unwrap();
}

#[tokio::test]
#[cfg(target_os = "linux")]
async fn the_fence_of_a_restore_goes_ahead_of_the_reserve() {
    let root = TempDir::new().unwrap();
    let (storage, _) = open_directory_storage(&root);
    std::os::unix::fs::symlink("/dev/full", root.path().join("objects/reserve")).unwrap();
    (storage.fence_database(DATABASE, None, Epoch(1)).await).unwrap();
}

#[tokio::test]
async fn the_fence_of_a_restore_frees_the_previous_index_only_in_a_full_store() {
    let root = TempDir::new().unwrap();
    let (storage, index_directory) = open_directory_storage(&root);
    fs::remove_dir_all(index_directory).unwrap();
    (storage.fence_database(DATABASE, None, Epoch(1)).await).unwrap();
    let fence_again = async |previous: Epoch| {
        let version = Some((previous.build_revision(0), 0));
        (storage
            .fence_database(DATABASE, version, previous.next())
            .await)
            .unwrap();
        let versions = storage.list_indexes(DATABASE).await.unwrap();
        let mut epochs = Vec::from_iter(versions.iter().map(|it| it.generation.get_epoch().0));
        epochs.sort_unstable();
        epochs
    };
    assert_eq!(fence_again(Epoch(1)).await, [1, 2]);
    fs::write(root.path().join("objects/reserve"), "").unwrap();
    assert_eq!(fence_again(Epoch(2)).await, [1, 3]);
}

#[tokio::test]
async fn the_previous_owner_keeps_a_link_until_its_replacement_is_durable() {
    let root = TempDir::new().unwrap();
    let (storage, _) = open_directory_storage(&root);
    let get_path = |name| root.path().join("objects").join(name);
    fs::write(get_path("owner"), "previous").unwrap();
    fs::write(get_path("staged"), "next").unwrap();
    let rename = async {
        fs::rename(get_path("staged"), get_path("owner"))?;
        assert_eq!(fs::read(get_path("owner#0"))?, b"previous");
        Ok(())
    };
    (storage
        .client
        .run_with_links(&["owner".into()], rename)
        .await)
        .unwrap();
    assert!(!get_path("owner#0").exists());
}

/// The slow storage claims its epoch after 10 s, and its write of the owner arrives after 20 s.
#[tokio::test(start_paused = true)]
async fn a_late_conditional_write_does_not_replace_the_owner() {
    use object_store::throttle::{ThrottleConfig, ThrottledStore};
    use std::time::Duration;

    let root = TempDir::new().unwrap();
    let store: Arc<dyn ObjectStore> = Arc::new(object_store::memory::InMemory::new());
    let config = ThrottleConfig {
        wait_put_per_call: Duration::from_secs(10),
        ..ThrottleConfig::default()
    };
    let slow_store: Arc<dyn ObjectStore> = Arc::new(ThrottledStore::new(store.clone(), config));
    let [fast, slow] =
        [store, slow_store].map(|it| Storage::open(it, root.path(), &Config::default()).unwrap());
    let catalog = CatalogId {
        cluster_id: 1,
        epoch: Epoch::ZERO,
    };
    let previous = Some(fast.ownership.replace_owner(None, catalog).await.unwrap());
    let (late_result, expected) =
        tokio::join!(slow.ownership.replace_owner(previous, catalog), async {
            tokio::time::sleep(Duration::from_secs(15)).await;
            fast.ownership
                .replace_owner(previous, catalog)
                .await
                .unwrap()
        });
    assert!(matches!(late_result, Err(StorageError::LaterClaim(_))));
    let actual = fast
        .ownership
        .read_owner_object()
        .await
        .unwrap()
        .unwrap()
        .owner;
    assert_eq!(actual, expected);
}

const FIRST_OWNER: StoreOwner = StoreOwner {
    catalog: CatalogId {
        cluster_id: 1,
        epoch: Epoch::ZERO,
    },
    store_id: 1,
};

/// Answers each read with `FIRST_OWNER`, a write with `If-Match` with `STATUS`, and any other with 200.
fn serve_owner<const STATUS: u16>(listener: TcpListener) {
    for socket in listener.incoming() {
        let mut socket = socket.unwrap();
        let lines = BufReader::new(&socket).lines().map(Result::unwrap);
        let headers = Vec::from_iter(lines.take_while(|line| !line.is_empty()));
        let is_conditional = headers.iter().any(|line| line.starts_with("if-match"));
        let status = if is_conditional { STATUS } else { 200 };
        let body = format!("{FIRST_OWNER}\n");
        let response = format!(
            "HTTP/1.1 {status} \r\nETag: \"1\"\r\nConnection: close\r\nContent-Length: {}\r\n\
             Last-Modified: Mon, 01 Jan 2024 00:00:00 GMT\r\n\r\n{body}",
            body.len()
        );
        socket.write_all(response.as_bytes()).unwrap();
        let _ = std::io::copy(&mut socket, &mut std::io::sink());
    }
}

async fn is_owner_overwritten_after<const STATUS: u16>() -> bool {
    let root = TempDir::new().unwrap();
    let storage = open_s3_storage(&root, serve_owner::<STATUS>);
    let mut owner = FIRST_OWNER;
    owner.catalog.epoch = Epoch(1);
    storage
        .ownership
        .swap_owner(Some(FIRST_OWNER), owner)
        .await
        .is_ok()
}

#[tokio::test]
async fn only_a_refusal_of_if_match_leads_to_an_unconditional_write_of_the_owner() {
    assert!(is_owner_overwritten_after::<501>().await);
    assert!(is_owner_overwritten_after::<412>().await);
    assert!(!is_owner_overwritten_after::<504>().await);
    assert!(!is_owner_overwritten_after::<400>().await);
}

#[tokio::test]
async fn bucket_gets_its_released_reserve_back_before_an_ordinary_write() {
    let root = TempDir::new().unwrap();
    let store = Arc::new(object_store::memory::InMemory::new());
    let storage = Storage::open(store, root.path(), &Config::default()).unwrap();
    storage.client.release_bucket_reserve().await.unwrap();
    storage
        .ensure_tombstone(DatabaseId(2), "name")
        .await
        .unwrap();
    assert!(!storage.client.has_object(&"reserve".into()).await.unwrap());
    storage
        .write_index(DATABASE, &Index::default())
        .await
        .unwrap();
    assert!(storage.client.has_object(&"reserve".into()).await.unwrap());
}

#[tokio::test(start_paused = true)]
async fn a_simulated_store_delays_each_kind_of_request() {
    let config = Config {
        store_delay: std::time::Duration::from_millis(30),
        ..Config::default()
    };
    let client = StoreClient::new(Arc::new(object_store::memory::InMemory::new()), &config);
    let (path, started_at) = ("a/b".into(), tokio::time::Instant::now());
    let write = client.put_object(&path, vec![0; 1_000_000].into(), Default::default());
    write.await.unwrap();
    client.read_object(&path).await.unwrap();
    assert!(client.has_object(&path).await.unwrap());
    client.list_names("a".into(), |_| Some(())).await.unwrap();
    client.delete_paths(vec![path]).await.unwrap();
    assert_eq!(started_at.elapsed().as_millis(), 5 * 30 + 2 * 10);
}
