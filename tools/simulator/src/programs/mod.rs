//! The graphs that clients run. They share a workspace's variables in different ways, and every result
//! depends on the order of all that went before, so a step that is lost, repeated or out of place shows.

mod assign;
mod builder;
mod dawdle;
mod delayed;
mod exchange;
mod nudge;
mod observe;
mod ring;
mod scribble;
mod tally;
mod towers;

use std::cell::Cell;

use stepwise_graph::{Initializer, Origin, Step, Variable};
use stepwise_program::{Cover, Exchange, ExchangeForm, OwnersOn, Placer};
use stepwise_protocol::StepNumber;
use stepwise_protocol::client::{CompiledId, VariableInfo};
use stepwise_tensor::{DType, Tensor};

pub use self::assign::ASSIGNED;
use self::builder::Builder;
use crate::over_the_wire;
use crate::random::Random;

type Build = fn(Builder, &mut Random) -> Program;

const PROGRAMS: [Build; 6] =
    [ring::build, towers::build, exchange::build, tally::build, scribble::build, observe::build];

/// The length of a row.
const WIDTH: usize = 2;

/// The length of a hot spot.
const HOT_ROWS: usize = 8;

/// A variable that nothing reads, so that dropping it changes no result.
pub const SCRATCH: &str = "scratch";

/// Ends the name of a workspace that has copies of another's variables.
const COPIES: &str = "-copies";

/// A token that crashes any compute task that it reaches, once that fault has struck.
pub const LETHAL: i64 = -666;

/// A step. It is fed some row ids and a token.
pub struct Program {
    pub name: &'static str,
    pub step: Step,
    /// The fewest ids that it takes.
    least_ids: usize,
    /// Whether some states make it fail a check.
    is_fussy: bool,
}

pub struct Workspace {
    pub name: String,
    pub variables: Vec<Variable>,
    pub programs: Vec<(Program, Placer)>,
    /// What made each program, so that it can be made again for other numbers of shards.
    recipes: Vec<(Build, Random)>,
    rows: usize,
    /// The share of steps that name a row which does not exist.
    bad_feeds: f64,
    /// The share whose token is [`LETHAL`].
    lethal_feeds: f64,
    /// Whether each run keeps to one program, so that some go on while others wait for a shard.
    pub runs_specialize: bool,
    /// If ids crowd into a few rows, for how many of a run's steps those stay the same.
    pub hot_spell: Cell<Option<usize>>,
    seed: u64,
}

/// One request of a run. It is the same whenever it is made, even after a crash.
pub struct Work {
    pub key: String,
    /// Its place among its run's requests.
    pub index: usize,
    pub program: usize,
    pub feeds: Vec<Tensor>,
    /// Whether it cannot fail by its own fault.
    pub is_sound: bool,
    pub is_lethal: bool,
    /// The step that the client runs in the program's place, with no feeds, because it has uploaded the outcome.
    pub stand_in: Option<CompiledId>,
}

impl Workspace {
    /// Each variable has a second copy with the probability `copied`.
    pub fn draw(name: String, copied: f64, random: &mut Random) -> Self {
        let rows = random.one_of([3, 8, 64]);
        let variable = |name: &str, dtype, shape: &[usize], shards: usize, init| Variable {
            cuts: Default::default(),
            copies: 1,
            role: Default::default(),
            occupancy: Default::default(),
            is_elastic: false,
            name: name.into(),
            dtype,
            shape: shape.into(),
            shards: shards as u32,
            init,
            constraint: Default::default(),
            origin: Origin("simulator".into()),
        };
        let (zero, small) =
            (Initializer::Value(Tensor::scalar(0i64)), Initializer::Value(Tensor::scalar(0.1f32)));
        let uniform = |seed| Initializer::Uniform { low: -1.0, high: 1.0, seed, zero_row: None };
        let numbered = |rows: usize| {
            let values = Tensor::from_slice(&[rows, WIDTH], &Vec::from_iter(0..(rows * WIDTH) as i64));
            Initializer::Value(values.expect("it is small"))
        };
        // A first value of this size is kept in the store and not in the log.
        let scratch_rows = if random.chance(0.05) { 4200 } else { rows };
        let most_shards = random.one_of([1, 3, rows.min(5), rows.min(5)]);
        let [cells, mirror, table] = [(); 3].map(|()| random.within(1..=most_shards));
        let mut variables = vec![
            variable("cells", DType::I64, &[rows, WIDTH], cells, numbered(rows)),
            variable("mirror", DType::I64, &[rows, WIDTH], mirror, zero.clone()),
            variable(SCRATCH, DType::I64, &[scratch_rows, WIDTH], mirror, numbered(scratch_rows)),
            variable("count", DType::I64, &[], 1, zero),
            variable("table", DType::F32, &[rows, WIDTH], table, uniform(1)),
            variable("squares", DType::F32, &[rows, WIDTH], table, small),
            variable("weights", DType::F32, &[WIDTH], 1, uniform(2)),
        ];
        variables.iter_mut().for_each(|it| it.is_elastic = most_shards == 3 && it.shape == [64, WIDTH]);
        for variable in variables.iter_mut().filter(|_| copied > 0.0 && random.chance(copied)) {
            variable.copies = 2;
        }
        let mut recipes = Vec::new();
        let mut program = |first: bool, random: &mut Random| {
            // The first always writes.
            let build = PROGRAMS[random.within(0..=PROGRAMS.len() - 1 - usize::from(first))];
            recipes.push((build, random.clone()));
            let mut program = build(Builder::new(&variables), random);
            program.step = over_the_wire(&program.step);
            let (anywhere, elsewhere) = (Placer::Random(random.bits()), Placer::Random(random.bits()));
            (program, random.one_of([Placer::Cost, Placer::Greedy, Placer::RoundRobin, anywhere, elsewhere]))
        };
        let programs = (0..random.within(1..=4)).map(|index| program(index == 0, random)).collect();
        Self {
            name,
            variables,
            programs,
            recipes,
            rows,
            bad_feeds: random.one_of([0.0, 0.02, 0.1]),
            lethal_feeds: random.one_of([0.0, 0.0, 0.03]),
            runs_specialize: random.chance(0.4),
            hot_spell: Cell::new(None),
            seed: random.bits(),
        }
    }

    /// Gives each run one program, and makes half of those slow.
    pub fn with_slow_steps(mut self, random: &mut Random) -> Self {
        self.recipes.clear();
        let mut make = |build: Build, random: &mut Random| {
            self.recipes.push((build, random.clone()));
            build(Builder::new(&self.variables), random)
        };
        let slow = [dawdle::evaluate, dawdle::linger]
            .map(|build| (make(build, random), Placer::Random(random.bits())));
        let quick = [PROGRAMS[0], random.one_of(PROGRAMS)].map(|build| (make(build, random), Placer::Cost));
        self.programs = slow.into_iter().chain(quick).collect();
        self.programs.iter_mut().for_each(|(program, _)| program.step = over_the_wire(&program.step));
        Self { runs_specialize: true, ..self }
    }

    /// A workspace with the same variables, in which most steps train and this one's programs run among them.
    pub fn with_training(&self, random: &mut Random) -> Self {
        self.with_trainer(towers::build, nudge::build, random)
    }

    /// The same, with a delay and the variables that it needs.
    pub fn with_delay(&self, random: &mut Random) -> Self {
        self.with_stages().with_trainer(delayed::build, delayed::meddle, random)
    }

    fn with_stages(&self) -> Self {
        let find = |name| self.variables.iter().find(|it| it.name == name).expect("every workspace has it");
        let mut staged = self.with_programs(Vec::new());
        staged.variables.extend(delayed::stages(find("table"), find("weights")));
        staged
    }

    /// The same as [`Self::with_training`], or in some seeds as with a delay, but its replicas have backups and few owners.
    pub fn with_backups(&self, random: &mut Random) -> Self {
        use ExchangeForm::{Direct, Flat, Nested, Striped};
        let staged = random.chance(0.25).then(|| self.with_stages());
        let (trainer, other): (Build, Build) = match staged {
            Some(_) => (delayed::build_wide, delayed::meddle),
            None => (towers::build_wide, nudge::build),
        };
        let recipe = |random: &mut Random| {
            let exchange = Exchange {
                owners_on: Some(random.one_of([OwnersOn::Replicas, OwnersOn::Idle])),
                form: Some(random.one_of([Direct, Flat, Flat, Nested, Striped])),
                owners: Some(random.one_of([1, 2, 3])),
                machines: Some(random.one_of([4, Exchange::ALL_MACHINES])),
                cover: Some(random.one_of([Cover::Pairs, Cover::Backups])),
            };
            (trainer, Random::new(random.bits()), Placer::Exchange(exchange))
        };
        let mut chosen = vec![recipe(random); random.one_of([4, 12])];
        chosen.extend([recipe(random), (other, Random::new(random.bits()), Placer::Cost)]);
        staged.as_ref().unwrap_or(self).with_programs(chosen)
    }

    fn with_trainer(&self, trainer: Build, other: Build, random: &mut Random) -> Self {
        let recipe = |build: Build, random: &mut Random| {
            let [flat, nested] = [ExchangeForm::Flat, ExchangeForm::Nested].map(Placer::CostWith);
            let anywhere = Placer::Random(random.bits());
            (build, Random::new(random.bits()), random.one_of([flat, nested, anywhere]))
        };
        let mut chosen = vec![recipe(trainer, random); random.one_of([4, 12])];
        chosen.extend([recipe(trainer, random), recipe(other, random)]);
        self.with_programs(chosen)
    }

    /// A workspace that only trains, with so many towers, and whose steps never fail.
    #[cfg(test)]
    pub fn with_towers(self, towers: usize) -> Self {
        let programs = vec![(towers::with_replicas(Builder::new(&self.variables), towers), Placer::Cost)];
        Self { programs, bad_feeds: 0.0, lethal_feeds: 0.0, ..self }
    }

    /// A workspace with the same variables and programs, and those that a write of an upload stands in for.
    pub fn with_writes(&self) -> Self {
        let builds: [Build; 2] = [assign::some_rows, assign::every_row];
        self.with_programs(builds.map(|build| (build, Random::new(0), Placer::Cost)).into())
    }

    /// The position of one of those.
    pub fn assigning_program(&self, is_whole: bool) -> usize {
        usize::from(is_whole)
    }

    /// A workspace in which to make copies of this one's variables.
    pub fn for_copies(&self) -> Self {
        Self { name: format!("{}{COPIES}", self.name), ..self.with_programs(Vec::new()) }
    }

    /// Puts these programs before its own.
    fn with_programs(&self, mut chosen: Vec<(Build, Random, Placer)>) -> Self {
        let own = self.recipes.iter().zip(&self.programs);
        chosen.extend(own.map(|((build, random), (_, placer))| (*build, random.clone(), *placer)));
        let make = |(build, random, placer): &(Build, Random, Placer)| {
            let program = build(Builder::new(&self.variables), &mut random.clone());
            (Program { step: over_the_wire(&program.step), ..program }, *placer)
        };
        Self {
            name: self.name.clone(),
            variables: self.variables.clone(),
            programs: chosen.iter().map(make).collect(),
            recipes: chosen.into_iter().map(|(build, random, _)| (build, random)).collect(),
            hot_spell: self.hot_spell.clone(),
            ..*self
        }
    }

    /// A program's step, declaring as many shards as the `existing` variables have.
    pub fn step(&self, program: usize, existing: &[VariableInfo]) -> Step {
        if existing.is_empty() {
            return self.programs[program].0.step.clone();
        }
        let mut variables = self.variables.clone();
        for variable in &mut variables {
            let info = existing.iter().find(|info| info.name == variable.name);
            variable.shards = info.map_or(variable.shards, |info| info.shards);
        }
        let (build, mut random) = self.recipes[program].clone();
        build(Builder::new(&variables), &mut random).step
    }

    /// Whether a program goes by ids to a variable that has shards to cut, and others to spread them over.
    pub fn can_heat(&self) -> bool {
        let is_divided = |name| self.variables.iter().any(|it| it.name == name && it.shards > 1);
        let goes_by_ids = |(program, _): &(Program, _)| match program.name {
            "ring" => is_divided("cells"),
            "towers" | "delayed towers" => is_divided("table"),
            _ => false,
        };
        self.rows > HOT_ROWS && self.programs.iter().any(goes_by_ids)
    }

    pub fn work(&self, run: &str, index: usize) -> Work {
        let key = format!("{run}/{index}");
        let mix = |seed: u64, byte: u8| Random::new(seed ^ u64::from(byte)).bits();
        let mut random = Random::new(key.bytes().fold(self.seed, mix));
        let chooser = if self.runs_specialize { run.bytes().fold(self.seed, mix) } else { random.bits() };
        let position = chooser as usize % self.programs.len();
        let Program { least_ids, is_fussy, .. } = self.programs[position].0;
        let mut ids: Vec<_> =
            (0..least_ids + random.within(0..=3)).map(|_| random.within(0..=self.rows - 1) as i64).collect();
        if let Some(spell) = self.hot_spell.get() {
            let first = Random::new(self.seed ^ (index / spell) as u64).within(0..=self.rows - HOT_ROWS);
            ids.extend((0..4).map(|_| random.within(0..=self.rows - 1) as i64));
            ids.iter_mut()
                .filter(|_| random.chance(0.9))
                .for_each(|id| *id = first as i64 + *id % HOT_ROWS as i64);
        }
        let is_bad = random.chance(self.bad_feeds);
        if is_bad {
            ids.push(self.rows as i64);
        }
        let is_lethal = random.chance(self.lethal_feeds);
        let feeds =
            vec![vector(&ids), Tensor::scalar(if is_lethal { LETHAL } else { (random.bits() >> 8) as i64 })];
        Work {
            key,
            index,
            program: position,
            feeds,
            is_sound: !is_bad && !is_fussy && !is_lethal,
            is_lethal,
            stand_in: None,
        }
    }
}

/// The workspace that this one has copies from, if it is of that kind.
pub fn source_of(workspace: &str) -> Option<&str> {
    workspace.strip_suffix(COPIES)
}

/// Names a copy of a variable as it was after a step. The `tag` tells it from other such copies.
pub fn copy_name(original: &str, step: StepNumber, tag: u64) -> String {
    format!("{original}-{}-{tag}", step.0)
}

/// The variable and the step that a copy is named after.
pub fn original_of(copy: &str) -> (&str, StepNumber) {
    let [original, step, _] = copy.split('-').collect::<Vec<_>>()[..] else { panic!("'{copy}' is no copy") };
    (original, StepNumber(step.parse().expect("it is a number")))
}

pub fn vector(values: &[i64]) -> Tensor {
    Tensor::from_slice(&[values.len()], values).expect("it is small")
}

impl std::fmt::Debug for Workspace {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let programs: Vec<_> = self.programs.iter().map(|(program, placer)| (program.name, placer)).collect();
        let shards: Vec<_> = self
            .variables
            .iter()
            .map(|variable| (&variable.name, variable.shards, variable.copies))
            .collect();
        f.write_str(&format!("{}: {} rows, shards {shards:?}, programs {programs:?}", self.name, self.rows))
    }
}

impl std::fmt::Debug for Work {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str(&self.key)
    }
}
