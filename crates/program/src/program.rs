//! What one process runs for one step.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use stepwise_graph::ops::Search;
use stepwise_graph::ops::{Formula, Matmul, ShardedOp};
use stepwise_graph::{NodeId, Part, Pure, Sharding, UpdateKind, VariableRef};
use stepwise_tensor::DType;

use crate::Place;

stepwise_tensor::id! {
    /// Where a program keeps one tensor during a step. Exactly one instruction fills it.
    Slot(u32)
}

stepwise_tensor::id! {
    /// A transfer, named by the position of its [`Action::Receive`] in the receiver's program.
    EdgeId(u32)
}

stepwise_tensor::id! {
    /// Where a program keeps one tensor of each step, for the steps of the same plan that come just before and after.
    Register(u32)
}

/// The most steps that a plan with owners looks back, and the most ahead. That number is the plan's *reach*.
pub const MOST_REACH: u32 = 8;
/// The least reach of a plan whose tables have owners. Nor does a step with no more than this many before it wait for later ones.
pub const LEAST_REACH: u32 = 2;

/// Instructions that each run once a step, as soon as their slots are full.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Program {
    /// Each after those that fill its slots. Of two that are ready, the earlier runs first.
    pub instructions: Vec<Instruction>,
    /// How many slots there are.
    pub slots: u32,
}

impl Program {
    /// How many receives it has. They all come before its other instructions.
    pub fn receives(&self) -> u32 {
        self.instructions.partition_point(|instruction| instruction.action == Action::Receive) as u32
    }

    /// About the size of its message, which its process holds beside it while it arrives.
    pub fn message_bytes(&self) -> u64 {
        /// An instruction, once it is encoded.
        const ENCODED_INSTRUCTION_BYTES: u64 = 32;
        let constants = |instruction: &Instruction| match &instruction.action {
            Action::Compute(pure) => {
                pure.constant_bytes() + ENCODED_INSTRUCTION_BYTES * pure.inner_operations()
            }
            _ => 0,
        };
        self.instructions.iter().map(|instruction| ENCODED_INSTRUCTION_BYTES + constants(instruction)).sum()
    }

    /// About the memory that it takes in the process that runs it.
    pub fn bytes(&self) -> u64 {
        /// An instruction, its slots, and its place in the executor's tables.
        const INSTRUCTION_BYTES: u64 = 512;
        let held = |instruction: &Instruction| match &instruction.action {
            Action::Compute(pure) => pure.constant_bytes() + INSTRUCTION_BYTES * pure.inner_operations(),
            Action::ReadUpload(read) => INSTRUCTION_BYTES * read.parts.len() as u64,
            _ => 0,
        };
        self.instructions.iter().map(|instruction| INSTRUCTION_BYTES + held(instruction)).sum()
    }
}

/// One action, and the slots that it reads and fills.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Instruction {
    /// What it does.
    pub action: Action,
    /// Its arguments.
    pub inputs: Vec<Slot>,
    /// Slots that it waits for without reading: control edges.
    pub after: Vec<Slot>,
    /// Its results.
    pub outputs: Vec<Slot>,
    /// The node to blame if it fails, in the step as the client sent it.
    pub node: NodeId,
}

impl Instruction {
    /// Every slot that it waits for.
    pub fn needs(&self) -> impl Iterator<Item = Slot> {
        self.inputs.iter().chain(&self.after).copied()
    }
}

/// One shard of one of a step's variables.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ShardRef {
    /// The variable.
    pub variable: VariableRef,
    /// The shard.
    pub index: u32,
}

/// Which output each row of a variable goes to, at one level of an exchange.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Routing {
    /// The variable's division into shards.
    pub sharding: Sharding,
    /// For each shard, the output that leads to it. Any will do for a shard whose ids never come here.
    pub target_of_shard: Vec<u32>,
    /// How many outputs there are.
    pub targets: u32,
    /// Whether the ids are keys, each of which goes where the row of its bucket does.
    #[serde(default)]
    pub by_key: bool,
    /// Whether the ids are the slots of keys. Then [`stepwise_tensor::NO_ROW`] goes to no shard, and is no error.
    #[serde(default)]
    pub takes_slots: bool,
}

/// One shard's rows of an upload.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct UploadRead {
    /// The variable's type.
    pub dtype: DType,
    /// The variable's whole shape.
    pub shape: Vec<usize>,
    /// The shard's rows.
    pub rows: Range<usize>,
    /// Those of the upload's parts that may hold any of them, in ascending order.
    pub parts: Vec<Part>,
    /// Whether they hold every one.
    pub is_whole: bool,
}

/// Which output each row of a table goes to, on the way to its owner.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct OwnerRouting {
    /// How many owners there are.
    pub owners: u32,
    /// How many consecutive owners each output leads to.
    pub stride: u32,
    /// How many outputs there are.
    pub targets: u32,
}

impl OwnerRouting {
    /// The output for a row. Owners are chosen by a hash, so that they share the hot rows however those are numbered.
    #[inline]
    pub fn target_of(self, id: i64) -> u32 {
        let mixed = (id as u64).wrapping_mul(0xBF58_476D_1CE4_E5B9);
        let hash = (mixed ^ (mixed >> 31)).wrapping_mul(0x94D0_49BB_1331_11EB) >> 32;
        ((hash * u64::from(self.owners)) >> 32) as u32 / self.stride % self.targets
    }
}

/// Which tensors describe each source's bags. They come in this order.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Bags {
    /// Whether it has [`Action::Runs`]. If not, its bags lie along its ids' last axis.
    pub is_ragged: bool,
    /// Whether it has a weight for each id, by which that id's row is multiplied.
    pub is_weighted: bool,
    /// Whether values that turn out to have more rows than there are ids are summed to the ids' shape, or else fail the step.
    pub undoes_broadcast: bool,
}

/// One lookup's inputs to [`Action::JoinBags`].
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum BagPart {
    /// `(values)`: each id is a bag of its own.
    Singles,
    /// `(ids, values)`: the bags lie along the ids' last axis, along which the values are broadcast.
    Even,
    /// `(segment ids, values)`: each id has the value that its segment id picks.
    Ragged,
}

/// See [`Action::Pool`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Pooling {
    /// The sources whose sums are wanted.
    pub sources: Range<u32>,
    /// What describes their bags.
    pub bags: Bags,
    /// The graph's operation on a source's rows: a sum or a mean over the ids' last axis, or a sum of segments.
    pub sum: Pure,
}

/// See [`Action::CombineBags`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct BagSums {
    /// As for [`Action::Combine`].
    pub leaves: Vec<u32>,
    /// As for [`Action::Combine`].
    pub row: Box<[usize]>,
    /// The targets whose sums are wanted.
    pub targets: Range<u32>,
    /// What describes the sources' bags.
    pub bags: Bags,
}

/// What an instruction does. Row ids are always those of the whole variable.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Action {
    /// Runs an operation.
    Compute(Pure),
    /// `() -> (token)`: an empty tensor, which carries a control edge to another process.
    Signal,
    /// `() -> (x)`: the step's feed at this position. Only the root machine's agent has feeds.
    Feed(u32),
    /// `(x) -> ()`: gives the fetch at this position. Only the root machine's agent does.
    Fetch(u32),
    /// `(x...) -> ()`: sends all its inputs as one message. A task talks only to its own agent, and an agent
    /// to its own tasks and to other agents.
    Send {
        /// The receiver.
        to: Place,
        /// The matching receive.
        edge: EdgeId,
    },
    /// `() -> (x...)`: what the matching send sent.
    Receive,
    /// `() -> (x)`: a whole shard, at the version that the launch names.
    Read(ShardRef),
    /// `(ids) -> (rows)`: some rows of a shard, shaped as the ids and then a row.
    ReadRows(ShardRef),
    /// `() -> (x)` if it is whole, or else `() -> (ids, x)`: fetches rows from the checkpoint store.
    ReadUpload(Box<UploadRead>),
    /// `(the inputs of each update in turn) -> (token)`: stages all of a step's updates to a shard as one
    /// version. Every shard of an updated variable has exactly one, even if it gets no rows. A whole-value
    /// update takes a scalar or the shard's own rows.
    Write(ShardRef, Vec<UpdateKind>),
    /// `(ids of k sources) -> (map, distinct int64 ids of each target)`: one level of an exchange. Fails on an
    /// id out of range. Each list is in no particular order, and the map stays on this machine.
    Route(Routing),
    /// `(map, rows of each target) -> (rows of k sources)`: back through a route. Each result is shaped as
    /// that source's ids and then a row.
    Stitch,
    /// `(map, values of k sources) -> (sums of each target)`: forward through a route, summing duplicates as
    /// `SumRows` does.
    Combine {
        /// The first replica of each source, ascending. A source is one replica or one aligned subtree.
        leaves: Vec<u32>,
        /// The shape that the values must have for each id.
        row: Box<[usize]>,
    },
    /// `(ids, values) -> (ids, values, for each target in turn)`: divides a scatter, keeping its order and its
    /// duplicates. Fails on an id out of range.
    Deal(Routing),
    /// `(ids, values, for each shard in turn) -> (values)`: all the rows, in ascending order of id.
    Collect,
    /// `(x of k sources) -> (sum)`: part of a `ReplicaSum`.
    TreeSum {
        /// As for [`Action::Combine`].
        leaves: Vec<u32>,
    },
    /// `(the inputs of each of k replicas in turn) -> (sum)`: a [`Action::TreeSum`] that makes its own terms.
    SumOf {
        /// Makes one replica's term from its two factors.
        term: Matmul,
        /// The replicas, ascending.
        leaves: Vec<u32>,
    },
    /// `(x) -> (ranges of its rows)`: divides `x` as `numpy.array_split` would into `of` parts, and gives one
    /// output for each run of parts between two neighbouring `bounds`.
    Divide {
        /// The number of parts.
        of: u32,
        /// Ascending, and at most `of`.
        bounds: Vec<u32>,
    },
    /// `(x, k lengths) -> (k ranges of its rows)`: a `SplitBy`.
    DivideBy,
    /// `(x...) -> (x)`: concatenates along the first axis.
    Concat,
    /// `(a shard's pieces of the inputs) -> (its part)`: see [`ShardedOp::part`].
    Part(Box<ShardedOp>, u32),
    /// `(every shard's part) -> (x)`: see [`ShardedOp::merge`].
    Merge(Box<ShardedOp>),
    /// `(x) -> ()`: stores `x` for other steps of this plan.
    Keep(Register),
    /// `(default) -> (x)`: what one of the launch's predecessors kept, or `default` if it names too few of them.
    Recall {
        /// Where it was kept.
        register: Register,
        /// From 1 to [`MOST_REACH`].
        steps_back: u32,
    },
    /// `() -> (ids)`: what a later step of this plan has kept, or no ids if that does not come in time. Which of the
    /// two it gives depends on timing, so it may decide how a result is made but never what it is.
    Preview {
        /// Where it was kept.
        register: Register,
        /// From 1 to [`MOST_REACH`].
        steps_ahead: u32,
    },
    /// `() -> (x)`: a [`Action::Read`] if the launch names no predecessor, and otherwise at once a tensor of no rows.
    ReadUnlessKept(ShardRef),
    /// `(ids, slack) -> (rows)`: a [`Action::ReadRows`] that need not wait for the last `slack` predecessors to have
    /// written the shard, because they leave these rows alone.
    ReadRowsEarly(ShardRef),
    /// Decides which rows of a table go through owners, among those that one machine holds.
    ///
    /// Its inputs are the distinct ids that this step writes; the distinct ids of each of its `lookups`; the written
    /// ids and their marks for each of `reach` predecessors, the latest first; and any lists of ids that later steps
    /// will look up. Its outputs are the slack for [`Action::ReadRowsEarly`]; the ids of the rows that owners must
    /// borrow; a mark for each written id, set if an owner updates it; and for each lookup a mark for each id, set if
    /// an owner serves it.
    Classify {
        /// How many lookups there are.
        lookups: u32,
        /// The plan's reach. Before protocol 14 it was always the least.
        #[serde(default = "least_reach")]
        reach: u32,
    },
    /// `(map, ids of each target, marks of each target) -> (map, ids of each target)`: makes a route again, for the same
    /// sources. Ids that are not marked go to the first targets, and marked ones to the rest.
    Reroute(Routing, OwnerRouting),
    /// A [`Action::Route`] toward owners.
    RouteToOwners(OwnerRouting),
    /// `(ids, lists of distinct ids) -> (map)`: a map with which [`Action::Stitch`] takes the row of each id from the
    /// first list that has it. Some list must.
    Find,
    /// `(map, rows of each target) -> (rows)`: one source's output of a [`Action::Stitch`].
    StitchOne(u32),
    /// `(map, values of k sources) -> (sums)`: one target's output of a [`Action::Combine`].
    CombineOne {
        /// As for [`Action::Combine`].
        leaves: Vec<u32>,
        /// As for [`Action::Combine`].
        row: Box<[usize]>,
        /// The target.
        target: u32,
    },
    /// `(segment ids) -> (runs)`: `[segment, end]` for each run of equal ids in a vector, as int64.
    Runs,
    /// `(map, for each source its bags and the sum's last inputs, rows of each target) -> (sums of some sources)`: a
    /// [`Action::Stitch`], and then the sum of each bag's rows.
    Pool(Box<Pooling>),
    /// `(map, for each of k sources its bags and a value for each) -> (sums of some targets)`: a [`Action::Combine`] in which each
    /// id has its bag's value.
    CombineBags(Box<BagSums>),
    /// `(the inputs of each part in turn) -> (a value for each bag, runs)`: puts the bags of several lookups end to end.
    JoinBags {
        /// The kind of each.
        parts: Vec<BagPart>,
        /// The shape of a value.
        row: Box<[usize]>,
    },
    /// `() -> (ids, values)`: those of a shard's rows that are not blank, at the version that the launch names.
    ListRows(ShardRef),
    /// `(its inputs) -> (what it ends with)`: see [`Formula::eval`].
    InSlices(Box<Formula>),
    /// `(ids of k sources, marks of k sources) -> (ids of k sources)`: those that are not marked, in order. They are the very ids
    /// that a [`Action::Reroute`] of the route which made them gives for that target.
    Unmarked,
    /// Goes through a shard at the version that the launch names, a slice at a time. See [`Search`].
    Search(ShardRef, Box<Search>),
}

fn least_reach() -> u32 {
    LEAST_REACH
}

impl Action {
    /// The shard that it reads or writes.
    pub fn shard(&self) -> Option<ShardRef> {
        match *self {
            Self::Read(shard)
            | Self::ReadUnlessKept(shard)
            | Self::ReadRows(shard)
            | Self::ListRows(shard)
            | Self::Search(shard, _)
            | Self::ReadRowsEarly(shard)
            | Self::Write(shard, _) => Some(shard),
            _ => None,
        }
    }

    /// The name that traces use.
    pub fn name(&self) -> &'static str {
        match self {
            Self::Compute(pure) => pure.name(),
            Self::Signal => "signal",
            Self::Feed(_) => "feed",
            Self::Fetch(_) => "fetch",
            Self::Send { .. } => "send",
            Self::Receive => "receive",
            Self::Read(_) => "read",
            Self::ReadRows(_) => "read rows",
            Self::Search(..) => "search rows",
            Self::ListRows(_) => "list rows",
            Self::ReadUpload(_) => "read upload",
            Self::Write(..) => "write",
            Self::Route(_) => "route ids",
            Self::Stitch | Self::StitchOne(_) => "stitch rows",
            Self::Combine { .. } | Self::CombineOne { .. } => "combine rows",
            Self::Deal(_) => "deal rows",
            Self::Collect => "collect rows",
            Self::TreeSum { .. } => "sum replicas",
            Self::SumOf { .. } => "make and sum terms",
            Self::Divide { .. } | Self::DivideBy => "divide",
            Self::Concat => "join",
            Self::Part(sharded, _) => sharded.op.name(),
            Self::Merge(_) => "merge shards",
            Self::Keep(_) => "keep",
            Self::Recall { .. } => "recall",
            Self::Preview { .. } => "preview",
            Self::ReadUnlessKept(_) => "read unless kept",
            Self::ReadRowsEarly(_) => "read rows early",
            Self::Classify { .. } => "classify rows",
            Self::Reroute(..) => "reroute ids",
            Self::RouteToOwners(_) => "route ids to owners",
            Self::Unmarked => "drop marked ids",
            Self::Find => "find rows",
            Self::JoinBags { .. } => "join bags",
            Self::InSlices(_) => "compute in slices",
            Self::Runs => "find bags",
            Self::Pool(_) => "pool rows",
            Self::CombineBags(_) => "combine bags",
        }
    }
}
