use tenure_protocol::DatabaseId;

use super::*;
use crate::layer::{Commit, LayerKind};
use crate::storage::ObjectId;

const MIB: u64 = 1 << 20;

fn create_layer(start_lsn: Lsn, end_lsn: Lsn, net_size: u64) -> Layer {
    Layer {
        object: ObjectId {
            owner: DatabaseId(1),
            version: Default::default(),
            nonce: 0,
        },
        start_lsn,
        end_lsn,
        end_commit: Commit::default(),
        net_size,
        page_tree: None,
        kind: LayerKind::Summary,
    }
}

/// Uploads layers of `sizes` onto a full database, with changes spread uniformly over it. Returns
/// the deepest stack and the bytes written for each byte uploaded.
fn simulate_uploads(database_size: u64, sizes: impl Iterator<Item = u64>) -> (usize, f64) {
    let mut stack = vec![create_layer(Lsn::ZERO, Lsn(1), database_size)];
    let (mut max_depth, mut uploaded_size, mut merged_size) = (0, 0, 0);
    for (lsn, size) in (1..).map(Lsn).zip(sizes) {
        let get_unchanged_fraction = |size: u64| 1.0 - size as f64 / database_size as f64;
        let net_size = database_size as f64 * (1.0 - (-(size as f64) / database_size as f64).exp());
        stack.push(create_layer(lsn, lsn.next(), net_size as u64));
        uploaded_size += size;
        max_depth = max_depth.max(stack.len());
        while let Some(inputs) = plan_compaction(&stack, Lsn::ZERO) {
            let unchanged: f64 = inputs
                .iter()
                .map(|layer| get_unchanged_fraction(layer.net_size))
                .product();
            let summary = create_layer(
                inputs[0].start_lsn,
                lsn.next(),
                (database_size as f64 * (1.0 - unchanged)) as u64,
            );
            merged_size += summary.net_size;
            stack.truncate(stack.len() - inputs.len());
            stack.push(summary);
        }
    }
    (max_depth, 1.0 + merged_size as f64 / uploaded_size as f64)
}

#[test]
fn depth_and_write_amplification_stay_bounded() {
    for (database_size, max_depth, max_amplification) in [
        (5 * MIB, 4, 1.3),
        (500 * MIB, 12, 5.0),
        (10_240 * MIB, 17, 7.0),
    ] {
        let (depth, amplification) =
            simulate_uploads(database_size, std::iter::repeat_n(6 * MIB, 20_000));
        println!(
            "{} MiB: depth {depth}, write amplification {amplification:.2}",
            database_size / MIB
        );
        assert!(
            depth <= max_depth && amplification <= max_amplification,
            "{depth}, {amplification}"
        );
    }
}

#[test]
fn shrinking_uploads_do_not_deepen_the_stack_without_bound() {
    let sizes = (0..5000).map(|index| (1024.0 * MIB as f64 * 0.7f64.powi(index % 60)) as u64);
    let (depth, _) = simulate_uploads(1 << 40, sizes);
    assert!(depth <= 26, "{depth}");
}

#[test]
fn staged_layers_are_merged_only_with_their_commit_and_count_as_one() {
    let mut stack: Vec<_> = (0..12)
        .map(|lsn| create_layer(Lsn(lsn), Lsn(lsn + 1), MIB))
        .collect();
    for index in (1..5).chain(8..12) {
        stack[index as usize].kind = LayerKind::Staged {
            first_page: index,
            last_page: index,
        };
    }
    assert_eq!(plan_compaction(&stack[..7], Lsn::ZERO), None);
    assert_eq!(plan_compaction(&stack, Lsn::ZERO), Some(&stack[..8]));
}

#[test]
fn layers_under_a_running_merge_are_left_alone() {
    let stack: Vec<_> = (0..8)
        .map(|lsn| create_layer(Lsn(lsn), Lsn(lsn + 1), MIB))
        .collect();
    assert_eq!(plan_compaction(&stack, Lsn::ZERO), Some(&stack[..]));
    assert_eq!(plan_compaction(&stack, Lsn(4)), Some(&stack[4..]));
    assert_eq!(plan_compaction(&stack, Lsn(5)), None);
}

/// Uploads layers of `sizes` that have only new pages. Returns the deepest stack and the bytes written for
/// each byte uploaded.
fn simulate_load(stack: &mut Vec<Layer>, sizes: impl Iterator<Item = u64>) -> (usize, f64) {
    let (mut max_depth, mut uploaded_size, mut written_size) = (0, 0, 0);
    for (lsn, size) in (0..).map(Lsn).zip(sizes) {
        uploaded_size += size;
        let mut layer = create_layer(lsn, lsn.next(), size);
        layer.end_commit.page_count = (uploaded_size / PAGE_SIZE as u64) as u32;
        written_size += add_layer(stack, layer, &mut max_depth);
    }
    (max_depth, written_size as f64 / uploaded_size as f64)
}

/// Returns the size of `layer` and of the summaries that it causes, if those free no space.
fn add_layer(stack: &mut Vec<Layer>, mut layer: Layer, max_depth: &mut usize) -> u64 {
    let mut written_size = 0;
    loop {
        stack.push(layer);
        *max_depth = stack.len().max(*max_depth);
        written_size += layer.net_size;
        let Some(inputs) = plan_compaction(stack, Lsn::ZERO) else {
            return written_size;
        };
        layer.start_lsn = inputs[0].start_lsn;
        layer.net_size = inputs.iter().map(|it| it.net_size).sum();
        stack.truncate(stack.len() - inputs.len());
    }
}

#[test]
fn bulk_load_is_rewritten_few_times() {
    for (total_mib, upload_mib, max_depth, max_amplification) in [
        (10_240, 14, 32, 3.1),
        (10_240, 48, 32, 2.0),
        (65_536, 48, 40, 3.0),
    ] {
        let sizes = (0..total_mib / upload_mib).map(|_| upload_mib * MIB);
        let (depth, amplification) = simulate_load(&mut Vec::new(), sizes);
        println!(
            "{total_mib} MiB in {upload_mib} MiB: depth {depth}, write amplification {amplification:.2}"
        );
        assert!(depth <= max_depth && amplification <= max_amplification);
    }
}

#[test]
fn shrinking_loads_do_not_deepen_the_stack_without_bound() {
    let sizes = (0..100).map(|index| (4096.0 * MIB as f64 * 0.92f64.powi(index)) as u64);
    assert!(simulate_load(&mut Vec::new(), sizes).0 <= 48);
}

#[test]
fn changes_after_a_bulk_load_rewrite_it_only_once_they_have_its_size() {
    let mut stack = Vec::new();
    simulate_load(&mut stack, std::iter::repeat_n(48 * MIB, 200));
    let (loaded_layers, mut changed_size) = (stack.clone(), 0);
    while stack.starts_with(&loaded_layers) {
        let top = stack[stack.len() - 1];
        let layer = Layer {
            end_commit: top.end_commit,
            ..create_layer(top.end_lsn, top.end_lsn.next(), 12 * MIB)
        };
        add_layer(&mut stack, layer, &mut 0);
        changed_size += layer.net_size;
    }
    assert_eq!((changed_size, stack.len()), (200 * 48 * MIB, 1));
}
