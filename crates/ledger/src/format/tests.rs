//! The files in `golden` are what a store holds. A version has none until it is released, when `scripts/write-golden` writes them.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Debug;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use stepwise_graph::{Constraint, Initializer, Origin, Role, TaskKind, Variable};
use stepwise_program::{MachineId, TaskId};
use stepwise_protocol::client::{Allowance, Priority, Subject};
use stepwise_protocol::keeps::{Fork, Provenance};
use stepwise_protocol::limits::Limit;
use stepwise_protocol::store_identity::file_of;
use stepwise_protocol::{ClusterId, Generation, LifeId, Part, StepNumber, Term, VariableId, Version};
use stepwise_tensor::{DType, Tensor, kernels};

use super::*;
use crate::catalog::{Declaration, Entry, SavedState, SavedVariable};
use crate::history::{Request, RunId, Stretch};
use crate::keeps::{KeepEdit, Named};
use crate::layers::Layer;
use crate::lineage::{Holder, Lineage};
use crate::loops::{Loop, Loops};
use crate::manifest::{
    Archive, ManifestName, Serial, Token, {self},
};
use crate::variable_drops::{VariableDrop, VariableDrops};
use crate::workspace::{LossEntry, Metadata, Run};

fn golden_path(kind: &str, version: u32) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("src/format/golden/{kind}.{version}"))
}

/// Checks that `encoded` is what this version's golden file holds, and that it and every such file since version 4 decode to `value`.
fn assert_golden<T: PartialEq + Debug>(
    kind: &str,
    encoded: Vec<u8>,
    decode: fn(&[u8]) -> Result<T, Flaw>,
    value: T,
) {
    assert_golden_in(USUAL_VERSION, kind, encoded, decode, value);
}

fn assert_golden_in<T: PartialEq + Debug>(
    version: u32,
    kind: &str,
    encoded: Vec<u8>,
    decode: fn(&[u8]) -> Result<T, Flaw>,
    value: T,
) {
    let path = golden_path(kind, version);
    if path.exists() {
        let stored = std::fs::read_to_string(&path).unwrap();
        assert_eq!(String::from_utf8_lossy(&encoded), stored, "the format has changed: raise its version");
    } else if std::env::var_os("WRITE_GOLDEN").is_some() {
        std::fs::write(&path, &encoded).unwrap();
    }
    let earlier = (4..=VERSION).filter_map(|version| std::fs::read(golden_path(kind, version)).ok());
    for bytes in earlier.chain([encoded]) {
        assert_eq!(decode(&bytes).as_ref(), Ok(&value), "{kind}");
    }
}

fn serial(token: u32, count: u64) -> Serial {
    Serial { token: Token(token), count }
}

fn part(path: &str, span: std::ops::Range<usize>) -> Part {
    Part { path: path.into(), span, bytes: 4096, checksum: u64::MAX - 1 }
}

fn variable(name: &str, dtype: DType, init: Initializer) -> Variable {
    let (cuts, constraint) = Default::default();
    let (name, origin) = (name.into(), Origin("train.py:7".into()));
    Variable {
        name,
        dtype,
        shape: vec![6, 2],
        shards: 1,
        cuts,
        copies: 1,
        init,
        constraint,
        origin,
        role: Default::default(),
        occupancy: Default::default(),
        is_elastic: false,
    }
}

/// Every type of version 4, every kind of initializer, and every field away from its default.
fn declarations() -> Vec<Declaration> {
    let uniform = Initializer::Uniform { low: -0.1, high: 0.1 + 0.2, seed: u64::MAX, zero_row: None };
    let table = Variable {
        shards: 2,
        cuts: [1].into(),
        copies: 2,
        constraint: Constraint { tasks: vec!["a".into()], kind: Some(TaskKind::Parameter), near: None },
        ..variable("table", DType::F32, uniform)
    };
    let whole = Tensor::from_slice(&[6, 2], &(0..12).collect::<Vec<i32>>()).unwrap();
    let inline = [
        table,
        variable("w", DType::F64, Initializer::Normal { mean: 0.0, std: 1e-300, seed: 1, zero_row: None }),
        variable("ids", DType::I32, Initializer::Value(whole)),
        variable("mask", DType::Bool, Initializer::Value(Tensor::zeros(DType::Bool, &[]).unwrap())),
    ];
    let large = Declaration {
        variable: variable("large", DType::I64, Initializer::Value(Tensor::scalar(0i64))),
        first_value: Some(vec![part("first", 0..6)].into()),
        provenance: Default::default(),
        named_source: None,
        before_fork: Vec::new(),
        made_after: None,
    };
    inline.into_iter().map(Declaration::new).chain([large]).collect()
}

fn checkpoint(catalog: &BTreeMap<VariableId, Entry>) -> SavedState {
    let Entry { declaration, homes, .. } = catalog[&VariableId(0)].clone();
    let layer = |count, rows, is_dense, part| {
        let rewritten = vec![stepwise_protocol::Rewrite { rows, is_dense }];
        Arc::new(Layer { serial: serial(2, count), rewritten, parts: vec![part], since: None })
    };
    let layers = [layer(3, 0..4, true, part("dense", 0..4)), layer(5, 4..6, false, part("listed", 2..5))];
    let layers = layers.into_iter().collect();
    let saved = SavedVariable { declaration, homes, version: Version::default(), layers };
    SavedState {
        serial: serial(2, 5),
        step: StepNumber(8),
        bytes: 4096,
        is_interim: false,
        inherited_digest: None,
        variables: [(VariableId(0), saved)].into(),
        names: Default::default(),
    }
}

fn metadata() -> Metadata {
    let entry = |declaration: Declaration| {
        let home = |shard| TaskId { machine: MachineId(shard), index: 3 };
        let homes = (0..declaration.variable.sharding().shards).map(home).collect();
        Entry::new(Arc::new(declaration), homes, Version::default())
    };
    let catalog: BTreeMap<_, _> = (0..).map(VariableId).zip(declarations().into_iter().map(entry)).collect();
    let run = Run {
        id: RunId(0),
        acknowledged: Generation(1),
        ended: true,
        began: Serial::default(),
        last_loop: None,
    };
    let reason = "a shard was lost".into();
    let drop = VariableDrop {
        variable: VariableId(5),
        name: "old".into(),
        after: StepNumber(8),
        was_used: true,
        was_replaced: false,
    };
    Metadata {
        name: "ranker é".into(),
        folder: manifest::new_folder("ranker é", serial(1, 1)),
        owner: Some("ada".into()),
        shared: vec!["grace".into()],
        serial: serial(2, 6),
        generation: Generation(1),
        committed: StepNumber(10_000_009),
        head: StepNumber(9),
        unfilled_numbers: [StepNumber(7)].into(),
        next_variable: VariableId(6),
        runs: [("night".into(), run)].into(),
        losses: vec![LossEntry {
            generation: Generation(1),
            from: StepNumber(4),
            to: StepNumber(0),
            exact: true,
            reason,
            undone_drops: vec!["w".into()],
            hides_write: false,
        }],
        checkpoints: vec![Arc::new(checkpoint(&catalog))],
        catalog: catalog.into(),
        base: Some(serial(2, 5)),
        keeps: Default::default(),
        fork: None,
        loops: Default::default(),
        drops: VariableDrops { kept: [drop].into(), forgotten: StepNumber(2) },
        archives: vec![
            Archive { serial: serial(1, 3), last: StepNumber(4) },
            Archive { serial: serial(2, 6), last: StepNumber(8) },
        ],
    }
}

/// With all that version 5 has added.
fn metadata_with_additions() -> Metadata {
    let mut metadata = metadata();
    metadata.edit_keeps(&KeepEdit::Name("best é".into(), Named { checkpoint: serial(2, 5), by: None }));
    metadata.edit_keeps(&KeepEdit::LoopEnd(serial(2, 5), 1));
    metadata.fork =
        Some(Fork { workspace: "prod".into(), checkpoint: "step-3.1.4".into(), names: vec!["night".into()] });
    let copied = Provenance::Checkpoint { workspace: "prod".into(), id: "step-3.1.4".into() };
    for (entry, provenance) in
        metadata.catalog.values_mut().skip(1).zip([Provenance::Graph, copied, Provenance::File(u64::MAX)])
    {
        Arc::make_mut(&mut entry.declaration).provenance = provenance;
    }
    let unended = vec![Loop::recovered("night/fit0/".into())];
    metadata.loops = Loops { unended, last_outside_write: StepNumber(9), ..Loops::default() };
    (metadata.losses[0].exact, metadata.losses[0].hides_write) = (false, true);
    let from_checkpoint = Provenance::Checkpoint { workspace: "prod".into(), id: "step-3.1.4".into() };
    let provenances = [Provenance::Graph, Provenance::File(u64::MAX), from_checkpoint];
    for (entry, provenance) in metadata.catalog.values_mut().skip(2).zip(provenances) {
        Arc::make_mut(&mut entry.declaration).provenance = provenance;
    }
    metadata
}

#[test]
fn a_manifest_matches_its_golden_file() {
    let check = |kind, metadata: Metadata| {
        assert_golden(kind, encode_manifest(&metadata, metadata.committed), decode_manifest, metadata)
    };
    check("manifest", metadata());
    check("manifest-with-additions", metadata_with_additions());
    let mut with_roles = metadata();
    for (entry, role) in with_roles.catalog.values_mut().skip(1).zip([Role::Weight, Role::State]) {
        Arc::make_mut(&mut entry.declaration).variable.role = role;
    }
    check("manifest-with-roles", with_roles);
    let mut with_halves = metadata();
    for (id, dtype) in [(1, DType::F16), (2, DType::BF16)] {
        let init = match dtype {
            DType::F16 => Initializer::Normal { mean: 0.0, std: 0.5, seed: 1, zero_row: None },
            _ => Initializer::Value(kernels::cast(&Tensor::scalar(-1.5f32), dtype).unwrap()),
        };
        let entry = with_halves.catalog.values_mut().nth(id).unwrap();
        entry.declaration = Arc::new(Declaration::new(variable(entry.name(), dtype, init)));
    }
    check("manifest-with-halves", with_halves);
    let mut with_replacement = metadata();
    with_replacement.drops.kept[0].was_replaced = true;
    check("manifest-with-replacement", with_replacement);
    let mut with_forgotten_loop = metadata_with_additions();
    with_forgotten_loop.loops.forgotten.insert("night/fit1/".into());
    check("manifest-with-forgotten-loop", with_forgotten_loop);
}

#[test]
fn a_manifest_with_a_repair_matches_its_golden_file_and_keeps_its_digest() {
    let mut metadata = metadata();
    let digest = metadata.checkpoints[0].digest(&metadata.folder);
    assert_eq!(
        digest.to_string(),
        "df0753b70b4128fac9434e62e1015187",
        "exports' digests have changed: raise their version"
    );
    Arc::make_mut(&mut metadata.checkpoints[0]).inherited_digest = Some(digest);
    let encoded = encode_manifest(&metadata, metadata.committed);
    assert!(encoded.starts_with(b"stepwise manifest 8 "));
    assert!(golden_path("manifest-with-repair", 8).exists() || std::env::var_os("WRITE_GOLDEN").is_some());
    assert_golden_in(8, "manifest-with-repair", encoded, decode_manifest, metadata);
}

#[test]
fn a_manifest_and_its_index_match_their_golden_files() {
    const SERIAL: Serial = Serial { token: Token(2), count: 4 };
    /// The manifest, and the index that has its layers and its first value.
    fn files() -> (Vec<u8>, Vec<u8>) {
        let (metadata, mut indexes) = (metadata(), Indexes::default());
        let lists = indexes.follow(&metadata);
        assert_eq!(lists.len(), 3);
        indexes.add(SERIAL, &lists);
        (encode_manifest_with(&metadata, metadata.committed, &indexes), encode_index(&lists))
    }
    fn decode_both(manifest: &[u8], index: &[u8]) -> Result<Metadata, Flaw> {
        let path = manifest::index_path(&metadata().folder, SERIAL);
        Manifest::parse(manifest)?.decode([(path, index.to_vec())].into())?.whole()
    }
    let (manifest, index) = files();
    assert!(decode_manifest(&manifest).is_err());
    let names = (Manifest::parse(&manifest).unwrap().index_paths().join("\n") + "\n").into_bytes();
    assert_golden("names-of-indexes", names.clone(), |bytes| Ok(bytes.to_vec()), names);
    assert_golden("manifest-with-index", manifest, |bytes| decode_both(bytes, &files().1), metadata());
    assert_golden("index", index, |bytes| decode_both(&files().0, bytes), metadata());
}

#[test]
fn a_first_value_with_layers_is_read_from_a_manifest_and_from_an_index() {
    let (mut metadata, mut indexes) = (metadata(), Indexes::default());
    let entry = metadata.catalog.values_mut().find(|it| it.declaration.first_value.is_some()).unwrap();
    Arc::make_mut(&mut entry.declaration).first_value =
        Some(vec![part("under", 0..6), part("over", 1..3)].into());
    assert_golden(
        "manifest-of-a-fork",
        encode_manifest(&metadata, metadata.committed),
        decode_manifest,
        metadata.clone(),
    );
    let lists = indexes.follow(&metadata);
    indexes.add(serial(2, 4), &lists);
    let index = (manifest::index_path(&metadata.folder, serial(2, 4)), encode_index(&lists));
    let manifest = encode_manifest_with(&metadata, metadata.committed, &indexes);
    assert_eq!(Manifest::parse(&manifest).unwrap().decode([index].into()).unwrap().whole(), Ok(metadata));
}

#[test]
fn a_manifest_is_in_version_9_if_it_has_a_variables_past() {
    let mut metadata = metadata();
    let entry = metadata.catalog.values_mut().find(|it| it.declaration.first_value.is_some()).unwrap();
    let declaration = Arc::make_mut(&mut entry.declaration);
    declaration.made_after = Some(StepNumber(3));
    let fork = Provenance::Checkpoint { workspace: "prod".into(), id: "7".into() };
    declaration.before_fork = vec![Provenance::File(5), fork];
    let encoded = encode_manifest(&metadata, metadata.committed);
    assert!(encoded.starts_with(b"stepwise manifest 9 "));
    assert_golden_in(9, "manifest-with-past", encoded, decode_manifest, metadata);
}

#[test]
fn a_manifest_is_in_version_9_if_it_has_an_elastic_variable() {
    let mut metadata = metadata();
    let entry = metadata.catalog.values_mut().find(|it| it.declaration.variable.shape.len() == 2).unwrap();
    Arc::make_mut(&mut entry.declaration).variable.is_elastic = true;
    let encoded = encode_manifest(&metadata, metadata.committed);
    assert!(encoded.starts_with(b"stepwise manifest 9 "));
    assert_golden_in(9, "manifest-with-elastic", encoded, decode_manifest, metadata);
}

#[test]
fn a_manifest_is_in_version_9_if_it_names_the_source_of_a_warm_start() {
    let mut metadata = metadata();
    let entry = metadata.catalog.values_mut().find(|it| it.declaration.first_value.is_some()).unwrap();
    let source =
        stepwise_protocol::keeps::NamedSource { location: Some("monday".into()), name: "old".into() };
    Arc::make_mut(&mut entry.declaration).named_source = Some(source);
    let encoded = encode_manifest(&metadata, metadata.committed);
    assert!(encoded.starts_with(b"stepwise manifest 9 "));
    assert_golden_in(9, "manifest-with-named-source", encoded, decode_manifest, metadata);
}

#[test]
fn what_version_3_wrote_is_still_read() {
    let read = |kind: &str, version: u32| std::fs::read(golden_path(kind, version)).unwrap();
    let mut expected = Metadata { drops: VariableDrops::default(), ..metadata() };
    expected.losses[0].undone_drops.clear();
    assert_eq!(decode_manifest(&read("manifest", 3)), Ok(expected));
    let decoded = |version| {
        let fences =
            ["fence", "fence-with-lineage"].map(|it| decode_fence(Token(9), &read(it, version)).unwrap());
        let history = decode_history(&read("history", version)).unwrap();
        let allowances = decode_allowances(&read("allowances", version)).unwrap();
        let spared = decode_range_tombstone(&read("range-tombstone", version)).unwrap();
        (fences, history, allowances, spared, decode_tombstone(&read("tombstone", version)).unwrap())
    };
    assert_eq!(decoded(3), decoded(4));
}

#[test]
fn a_drop_in_a_manifest_of_version_3_stands_if_no_step_has_followed_the_checkpoint() {
    for (head, standing) in [(8, vec![VariableId(0)]), (9, Vec::new())] {
        let mut metadata = Metadata { head: StepNumber(head), ..metadata() };
        metadata.catalog.remove(&VariableId(0));
        let mut body: serde_json::Value =
            decode("manifest", &encode_manifest(&metadata, metadata.committed)).unwrap();
        body.as_object_mut().unwrap().remove("drops").unwrap();
        let decoded = decode_manifest(&encode("manifest", &body)).unwrap();
        assert_eq!(Vec::from_iter(decoded.drops.standing(decoded.base().unwrap())), standing);
    }
}

#[test]
fn what_the_first_builds_of_version_4_wrote_is_still_read() {
    let expected = Metadata { drops: VariableDrops::default(), ..metadata() };
    assert_eq!(decode_manifest(include_bytes!("golden/manifest-with-standing-drops.4")), Ok(expected));
    for standing in [vec![0], Vec::new()] {
        let mut metadata = metadata();
        metadata.catalog.remove(&VariableId(0));
        let mut body: serde_json::Value =
            decode("manifest", &encode_manifest(&metadata, metadata.committed)).unwrap();
        body.as_object_mut().unwrap().remove("drops").unwrap();
        body["standing_drops"] = standing.clone().into();
        let decoded = decode_manifest(&encode("manifest", &body)).unwrap();
        assert_eq!(decoded.undoable_drops().is_empty(), !standing.is_empty());
    }
}

#[test]
fn an_initializers_zero_row_is_stored() {
    for init in [
        Initializer::Uniform { low: 0.0, high: 1.0, seed: 1, zero_row: Some(0) },
        Initializer::Normal { mean: 0.0, std: 1.0, seed: 1, zero_row: Some(5) },
    ] {
        let declaration = Arc::new(Declaration::new(variable("table", DType::F32, init)));
        let mut all = super::variable::Declarations::default();
        all.store(VariableId(0), &declaration, &std::iter::empty().collect());
        let text = serde_json::to_string(&all.finish(&Default::default())[0]).unwrap();
        let stored: super::variable::StoredDeclaration = serde_json::from_str(&text).unwrap();
        assert_eq!(stored.load(), Ok(declaration));
    }
}

#[test]
fn history_matches_its_golden_file() {
    let request = |run, key: &str| Request { run, key: key.into(), work: std::array::from_fn(|at| at as u8) };
    let requests = vec![request(RunId(0), "batch-1"), request(RunId::unlisted("unnamed"), "\"quoted\"\n")];
    let stretches = vec![Stretch { first: StepNumber(5), previous: StepNumber(2), requests }];
    assert_golden("history", encode_history(stretches.clone()), decode_history, stretches);
}

#[test]
fn allowances_match_their_golden_file() {
    let allowance =
        |memory_bytes, priority| Allowance { memory_bytes, priority: Some(priority), ..Allowance::default() };
    // These are the limits that release 0.2 had.
    let limits = Limit::ALL[..11].iter().copied().zip(1..).collect();
    let allowances = BTreeMap::from([
        (Subject::EachUser, allowance(Some(1 << 40), Priority::Low)),
        (Subject::User("ada".into()), allowance(None, Priority::Normal)),
        (Subject::User("eve".into()), Allowance { limits, is_revoked: true, ..Allowance::default() }),
        (Subject::Workspace("night".into()), Allowance { owner: Some("ada".into()), ..Allowance::default() }),
        (Subject::Workspace("ranker".into()), allowance(None, Priority::High)),
    ]);
    assert_golden("allowances", encode_allowances(&allowances), decode_allowances, allowances);
}

#[test]
fn tombstones_and_fences_match_their_golden_files() {
    let folder = metadata().folder;
    let spared = BTreeSet::from([folder.clone()]);
    assert_golden("range-tombstone", encode_range_tombstone(spared.clone()), decode_range_tombstone, spared);
    assert_golden("tombstone", encode_tombstone(&folder), decode_tombstone, folder);
    let holder = |log, bootstrap| Holder { log: ClusterId(log), bootstrap };
    let unknown = Lineage::unknown(Token(9));
    let known =
        Lineage::default().extended(holder(u64::MAX, 1), 0, Token(3)).extended(holder(2, 5), 17, Token(9));
    for (kind, lineage) in [("fence", unknown), ("fence-with-lineage", known)] {
        let encoded = encode_fence("master-1:7000", Term(4), &lineage);
        assert_golden(
            kind,
            encoded,
            |bytes| decode_fence(Token(9), bytes),
            ("master-1:7000".into(), lineage),
        );
    }
}

#[test]
fn names_match_their_golden_file() {
    let metadata = metadata();
    let stem = manifest::stem_of_name(&metadata.name);
    assert_eq!(manifest::stem_of_folder(&metadata.folder), stem);
    let name = |is_tombstone| ManifestName { stem: stem.clone(), serial: metadata.serial, is_tombstone };
    let mut paths = vec![manifest::fence_path(Token(2)), name(false).path(), name(true).path()];
    assert_eq!(ManifestName::parse(&paths[2]), Some(name(true)));
    paths.extend([manifest::parts_of(&metadata.folder), manifest::initializers_of(&metadata.folder)]);
    paths.extend(metadata.history_paths());
    let files = paths[..3].iter().map(|path| file_of(path, Some(LifeId(10)))).collect();
    for (kind, names) in [("names", paths), ("names-in-a-life", files)] {
        let text = (names.join("\n") + "\n").into_bytes();
        assert_golden(kind, text.clone(), |bytes| Ok(bytes.to_vec()), text);
    }
}

#[test]
fn any_flipped_bit_or_lost_end_is_noticed() {
    let bytes = encode_manifest(&metadata(), StepNumber(10));
    for at in 0..bytes.len() {
        let mut flipped = bytes.clone();
        flipped[at] ^= 1 << (at % 8);
        assert!(decode_manifest(&flipped).is_err() && decode_manifest(&bytes[..at]).is_err(), "{at}");
    }
}

#[test]
fn another_version_or_kind_is_refused_by_name() {
    let newer = String::from_utf8(encode_tombstone("w")).unwrap().replacen(" 7 ", " 10 ", 1);
    assert!(decode_tombstone(newer.as_bytes()).unwrap_err().to_string().contains("version 10"));
    assert!(decode_manifest(b"stepwise\x02...").unwrap_err().to_string().contains("older than version 3"));
    assert!(decode_manifest(&encode_tombstone("w")).unwrap_err().to_string().contains("tombstone"));
}

#[test]
fn a_manifest_that_contradicts_itself_is_refused() {
    let spoilers: [fn(&mut Metadata); 4] = [
        |metadata| metadata.base = Some(serial(9, 9)),
        |metadata| metadata.archives.truncate(1),
        |metadata| metadata.next_variable = VariableId(1),
        |metadata| metadata.catalog.values_mut().for_each(|entry| entry.homes.clear()),
    ];
    for spoil in spoilers {
        let mut metadata = metadata();
        spoil(&mut metadata);
        assert!(decode_manifest(&encode_manifest(&metadata, metadata.committed)).is_err());
    }
}

#[test]
fn a_fence_is_in_version_8_only_if_it_names_several_masters() {
    for (masters, version) in [("a:1", 7), ("a:1,b:1", 8)] {
        let fence = encode_fence(masters, Term(4), &Lineage::unknown(Token(9)));
        assert!(fence.starts_with(format!("stepwise fence {version} ").as_bytes()));
        assert_eq!(decode_fence(Token(9), &fence).unwrap().0, masters);
    }
}
