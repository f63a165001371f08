//! `stepwise simulate`: the promises, checked on a simulated cluster.

use std::collections::BTreeMap;
use std::io::{IsTerminal, Write};
use std::num::NonZeroUsize;
use std::time::Instant;

use anyhow::{Result, ensure};
use clap::Args;
use serde_json::json;
use stepwise_simulator::{
    FIRST_SEED_WITH_AMNESIA, FIRST_SEED_WITH_COPIES, FIRST_SEED_WITH_HANDOVERS, FIRST_SEED_WITH_HEAT,
    FIRST_SEED_WITH_LATE_REPORTS, FIRST_SEED_WITH_QUOTAS, FIRST_SEED_WITH_RESHARDS,
    FIRST_SEED_WITH_SLOW_STEPS, Summary, replay, sweep,
};

/// How many of the seeds that break each promise are described.
const SHOWN: usize = 5;

#[derive(Args)]
pub struct Simulate {
    /// How many seeds to run
    #[arg(long, default_value_t = 1000)]
    seeds: u64,
    /// The first of them. From 2000000000 on, masters also come back on old disks; from 3000000000 on, machines
    /// sleep through epochs
    #[arg(long, default_value_t = 0)]
    first_seed: u64,
    /// Only seeds with single copies, or only those with second copies, moves and drains
    #[arg(long, group = "family", value_parser = clap::value_parser!(u64).range(1..=2))]
    copies: Option<u64>,
    /// Only seeds with slow steps for others to overtake [default: a third of each of the three kinds]
    #[arg(long, group = "family")]
    slow_steps: bool,
    /// Only seeds in which variables are resharded, at times with a store that spoils what it is given
    #[arg(long, group = "family")]
    reshards: bool,
    /// Only seeds with a hot spot, for which the leader cuts, moves and joins shards
    #[arg(long, group = "family")]
    hot: bool,
    /// Only seeds in which the masters lose their log or its end again and again, while the store fails
    #[arg(long, group = "family")]
    amnesia: bool,
    /// Only seeds in which the leader dies just as a reshard takes effect, and the store loses what it wrote
    #[arg(long, group = "family")]
    handovers: bool,
    /// Like --amnesia, while an operator sets quotas
    #[arg(long, group = "family")]
    quotas: bool,
    /// Only seeds in which machines' reports arrive late, after their epochs have ended
    #[arg(long, group = "family")]
    late_reports: bool,
    /// Run only this seed, and print everything that happens in it
    #[arg(long, value_name = "SEED", conflicts_with_all = ["seeds", "first_seed"])]
    trace: Option<u64>,
    /// How many seeds run at once [default: one for each core]
    #[arg(long)]
    threads: Option<NonZeroUsize>,
    /// End with one line of JSON
    #[arg(long)]
    json: bool,
}

impl Simulate {
    pub fn run(self) -> Result<()> {
        let began = Instant::now();
        let summary = match self.trace {
            Some(seed) => trace(seed)?,
            None => self.sweep(),
        };
        let seconds = began.elapsed().as_secs_f64();
        describe_violations(&summary);
        let Summary { seeds, steps, faults, rollbacks, reshards, cuts, longest_wait, simulated, violations } =
            &summary;
        let (hours, failed) = (simulated.as_secs_f64() / 3600.0, violations.len());
        println!(
            "{seeds} seeds and {hours:.1} simulated hours in {seconds:.1} s: {steps} steps, {faults} faults, \
             {rollbacks} rollbacks, {reshards} reshards, {cuts} cuts, longest wait {longest_wait:.1?}, {failed} violations"
        );
        if self.json {
            let report = json!({
                "seeds": seeds, "steps": steps, "faults": faults, "violations": failed, "rollbacks": rollbacks,
                "longest_wait_seconds": longest_wait.as_secs_f64(), "simulated_hours": hours, "seconds": seconds,
                "failing_seeds": violations.keys().take(SHOWN).collect::<Vec<_>>(),
            });
            println!("{report}");
        }
        ensure!(failed == 0, "a promise was broken; `stepwise simulate --trace SEED` shows how");
        Ok(())
    }

    /// The first seed of each kind that is asked for. They take turns.
    fn families(&self) -> Vec<u64> {
        let choices = [
            (self.copies == Some(1), 0),
            (self.copies == Some(2), FIRST_SEED_WITH_COPIES),
            (self.late_reports, FIRST_SEED_WITH_LATE_REPORTS),
            (self.slow_steps, FIRST_SEED_WITH_SLOW_STEPS),
            (self.reshards, FIRST_SEED_WITH_RESHARDS),
            (self.handovers, FIRST_SEED_WITH_HANDOVERS),
            (self.hot, FIRST_SEED_WITH_HEAT),
            (self.amnesia, FIRST_SEED_WITH_AMNESIA),
            (self.quotas, FIRST_SEED_WITH_QUOTAS),
        ];
        match choices.into_iter().find(|&(is_chosen, _)| is_chosen) {
            Some((_, only)) => vec![only],
            None => vec![0, FIRST_SEED_WITH_COPIES, FIRST_SEED_WITH_SLOW_STEPS],
        }
    }

    fn sweep(&self) -> Summary {
        let threads =
            self.threads.or_else(|| std::thread::available_parallelism().ok()).map_or(1, usize::from);
        let is_watched = std::io::stderr().is_terminal();
        let families = self.families();
        let seed = |count: u64| {
            let (nth, family) = (count / families.len() as u64, families[count as usize % families.len()]);
            self.first_seed.saturating_add(nth).saturating_add(family)
        };
        sweep((0..self.seeds).map(seed), threads, |so_far| {
            if is_watched && so_far.seeds.is_multiple_of(100) {
                eprint!("{} of {} seeds, {} violations\r", so_far.seeds, self.seeds, so_far.violations.len());
            }
        })
    }
}

fn describe_violations(summary: &Summary) {
    let mut by_promise = BTreeMap::<_, Vec<_>>::new();
    for (seed, violation) in &summary.violations {
        by_promise.entry(violation.promise).or_default().push((seed, violation));
    }
    for (promise, broken) in by_promise {
        broken.iter().take(SHOWN).for_each(|(seed, violation)| println!("seed {seed}: {violation}"));
        if broken.len() > SHOWN {
            println!("and {} more of '{promise}'", broken.len() - SHOWN);
        }
    }
}

fn trace(seed: u64) -> Result<Summary> {
    let (outcome, mut summary, mut out) = (replay(seed), Summary::default(), std::io::stdout().lock());
    outcome.trace.iter().try_for_each(|line| writeln!(out, "{line}"))?;
    summary.add(seed, outcome);
    Ok(summary)
}
