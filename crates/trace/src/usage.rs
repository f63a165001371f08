//! What was counted around the traced steps, by hosts' kernels and by the leader.

use serde::{Deserialize, Serialize};

/// What a host's cores have done, in its kernel's ticks.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct CoreTicks {
    /// Running programs.
    pub programs: f64,
    /// In the kernel and its interrupts, which during steps is mostly the network.
    pub kernel: f64,
    /// Idle, while something waited for a disk.
    pub disk: f64,
    /// Wanted, and not given by the host of a virtual machine.
    pub stolen: f64,
    /// Idle otherwise.
    pub idle: f64,
}

impl CoreTicks {
    /// What has been added since `before`.
    pub fn since(self, before: Self) -> Self {
        let (now, before) = (self.to_array(), before.to_array());
        Self::from_array(std::array::from_fn(|at| (now[at] - before[at]).max(0.0)))
    }

    /// The share of each kind in all of these together, unless they have no ticks.
    pub(crate) fn shares(hosts: impl Iterator<Item = Self>) -> Option<Self> {
        let add = |sum: [f64; 5], host: Self| std::array::from_fn(|at| sum[at] + host.to_array()[at]);
        let sums = hosts.fold([0.0; 5], add);
        let all: f64 = sums.iter().sum();
        (all > 0.0).then(|| Self::from_array(sums.map(|ticks| ticks / all)))
    }

    fn to_array(self) -> [f64; 5] {
        [self.programs, self.kernel, self.disk, self.stolen, self.idle]
    }

    fn from_array([programs, kernel, disk, stolen, idle]: [f64; 5]) -> Self {
        Self { programs, kernel, disk, stolen, idle }
    }
}

/// The typical one and the slowest 1% of some lengths of time.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Spread {
    /// How many there were.
    pub count: usize,
    /// The median.
    pub typical_ms: f64,
    /// What 99% took at most.
    pub p99_ms: f64,
}

impl Spread {
    /// `None` if there are no times. They are in nanoseconds.
    pub fn of(nanos: impl Iterator<Item = i64>) -> Option<Self> {
        let mut nanos = Vec::from_iter(nanos);
        let [typical_ms, p99_ms] = quantiles(&mut nanos, [0.5, 0.99])?.map(millis);
        Some(Self { count: nanos.len(), typical_ms, p99_ms })
    }
}

/// A workspace's latest steps, as the leader timed them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Requests {
    /// From a step's arrival to its commit.
    pub latency: Option<Spread>,
    /// From one commit to the next.
    pub commit_gaps: Option<Spread>,
}

/// The least value that each share of the values does not exceed.
pub(crate) fn quantiles<const N: usize>(values: &mut [i64], shares: [f64; N]) -> Option<[i64; N]> {
    values.sort_unstable();
    let rank = |share: f64| ((share * values.len() as f64).ceil() as usize).max(1);
    (!values.is_empty()).then(|| shares.map(|share| values[rank(share) - 1]))
}

pub(crate) fn millis(nanos: i64) -> f64 {
    nanos as f64 / 1e6
}
