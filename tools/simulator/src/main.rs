//! `./run simulate`: the promises, checked on a simulated cluster.

use std::collections::BTreeMap;
use std::io::{IsTerminal, Write};
use std::num::NonZeroUsize;
use std::process::ExitCode;
use std::time::Instant;

use clap::{Parser, ValueEnum};
use serde_json::json;
use stepwise_simulator::{Case, Family, Summary, replay, sweep, sweep_with_hashes};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// How many of the seeds that break each promise are described.
const SHOWN: usize = 5;

/// Check the promises on a simulated cluster, under seeded faults
#[derive(Parser)]
#[command(name = "./run simulate")]
struct Arguments {
    /// How many seeds to run
    #[arg(long, default_value_t = 1000)]
    seeds: u64,
    /// The first of them
    #[arg(long, default_value_t = 0)]
    first_seed: u64,
    /// The kinds of scenario, which take turns [default: all]
    #[arg(long, value_delimiter = ',')]
    family: Vec<Family>,
    /// Run only this seed of the family, and print everything that happens in it
    #[arg(long, value_name = "SEED", requires = "family", conflicts_with_all = ["seeds", "first_seed"])]
    trace: Option<u64>,
    /// How many seeds run at once [default: one for each core]
    #[arg(long)]
    threads: Option<NonZeroUsize>,
    /// List how often each probe was hit
    #[arg(long)]
    probes: bool,
    /// Print a hash of each seed's trace, to show that a change to the code has changed no behaviour
    #[arg(long, conflicts_with = "trace")]
    hashes: bool,
    /// End with one line of JSON
    #[arg(long)]
    json: bool,
}

fn main() -> std::io::Result<ExitCode> {
    let arguments = Arguments::parse();
    let began = Instant::now();
    let summary = match arguments.trace {
        Some(seed) => trace(Case { family: arguments.family[0], seed })?,
        None => arguments.sweep(),
    };
    arguments.report(&summary, began.elapsed().as_secs_f64());
    Ok(if summary.violations.is_empty() { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

impl Arguments {
    fn sweep(&self) -> Summary {
        let threads =
            self.threads.or_else(|| std::thread::available_parallelism().ok()).map_or(1, usize::from);
        let is_watched = std::io::stderr().is_terminal();
        let families = if self.family.is_empty() { Family::value_variants() } else { &self.family };
        let seeds = (0..self.seeds).map(|count| self.first_seed.wrapping_add(count));
        let cases = seeds.zip(families.iter().cycle()).map(|(seed, &family)| Case { family, seed });
        if self.hashes {
            return sweep_with_hashes(cases, threads);
        }
        sweep(cases, threads, |so_far| {
            if is_watched && so_far.seeds.is_multiple_of(100) {
                eprint!("{} of {} seeds, {} violations\r", so_far.seeds, self.seeds, so_far.violations.len());
            }
        })
    }

    fn report(&self, summary: &Summary, seconds: f64) {
        summary.trace_hashes.iter().for_each(|(case, hash)| println!("{hash:016x} {case}"));
        describe_violations(summary);
        if self.probes {
            summary.probes.iter().for_each(|(probe, count)| println!("{count:>10} {probe:?}"));
        }
        let Summary { seeds, steps, faults, rollbacks, reshards, cuts, longest_wait, .. } = summary;
        let (hours, failed) = (summary.simulated.as_secs_f64() / 3600.0, summary.violations.len());
        println!(
            "{seeds} seeds and {hours:.1} simulated hours in {seconds:.1} s: {steps} steps, {faults} faults, \
             {rollbacks} rollbacks, {reshards} reshards, {cuts} cuts, longest wait {longest_wait:.1?}, {failed} violations"
        );
        if self.json {
            let failing: Vec<_> = summary.violations.keys().take(SHOWN).map(Case::to_string).collect();
            let report = json!({
                "seeds": seeds, "steps": steps, "faults": faults, "violations": failed, "rollbacks": rollbacks,
                "longest_wait_seconds": longest_wait.as_secs_f64(), "simulated_hours": hours, "seconds": seconds,
                "failing_seeds": failing,
            });
            println!("{report}");
        }
    }
}

fn describe_violations(summary: &Summary) {
    let mut by_promise = BTreeMap::<_, Vec<_>>::new();
    for (case, violation) in &summary.violations {
        by_promise.entry(violation.promise).or_default().push((case, violation));
    }
    for (promise, broken) in by_promise {
        broken.iter().take(SHOWN).for_each(|(case, violation)| println!("{case}: {violation}"));
        if broken.len() > SHOWN {
            println!("and {} more of '{promise}'", broken.len() - SHOWN);
        }
    }
}

fn trace(case: Case) -> std::io::Result<Summary> {
    let (outcome, mut summary, mut out) = (replay(case), Summary::default(), std::io::stdout().lock());
    outcome.trace.iter().try_for_each(|line| writeln!(out, "{line}"))?;
    summary.add(case, outcome);
    Ok(summary)
}
