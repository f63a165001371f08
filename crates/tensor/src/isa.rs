//! Picks the instruction set at run time, so that one executable is fast everywhere.
#![allow(unsafe_code)]

use std::cell::Cell;

/// An instruction set that kernels are compiled for. All of them give the same bits.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Isa {
    /// Whatever the compilation target guarantees.
    Portable,
    /// AVX2 with fused multiply-add, and the instructions on bits that came with it.
    Avx2,
    /// AVX-512 F, BW, DQ and VL.
    Avx512,
}

thread_local! {
    /// Never more than the processor has, which is what makes the calls below sound.
    static CHOSEN: Cell<Option<Isa>> = const { Cell::new(None) };
}

impl Isa {
    /// Every set, slowest first.
    pub const ALL: [Self; 3] = [Self::Portable, Self::Avx2, Self::Avx512];

    /// The best that this processor has.
    #[cold]
    pub fn best() -> Self {
        #[cfg(target_arch = "x86_64")]
        {
            use std::arch::is_x86_feature_detected as has;
            if has!("avx2") && has!("fma") && has!("bmi1") && has!("bmi2") && has!("lzcnt") {
                let wide = has!("avx512f") && has!("avx512bw") && has!("avx512dq") && has!("avx512vl");
                return if wide { Self::Avx512 } else { Self::Avx2 };
            }
        }
        Self::Portable
    }

    /// Keeps this thread's kernels to this set or a lesser one, so that sets can be compared.
    pub fn limit_this_thread(self) {
        CHOSEN.set(Some(self.min(Self::best())));
    }

    #[inline]
    pub(crate) fn current() -> Self {
        CHOSEN.get().unwrap_or_else(Self::choose)
    }

    /// The best set, unless `STEPWISE_ISA` names a lesser one, so that a whole cluster can be timed as on an older processor.
    #[cold]
    fn choose() -> Self {
        let limit = match std::env::var("STEPWISE_ISA").as_deref() {
            Ok("portable") => Self::Portable,
            Ok("avx2") => Self::Avx2,
            _ => Self::Avx512,
        };
        limit.limit_this_thread();
        Self::current()
    }
}

/// Runs a copy of `work` that is compiled for the current set. Only what is inlined into it benefits, so mark
/// the closure, and anything large that it calls, `#[inline(always)]`. A large function that is passed by name
/// is not inlined, however it is marked: wrap it in a closure.
#[inline(always)]
pub fn vectorized<R>(work: impl FnOnce() -> R) -> R {
    match Isa::current() {
        // SAFETY: `current` names only sets that the processor has.
        #[cfg(target_arch = "x86_64")]
        Isa::Avx512 => unsafe { avx512::run(work) },
        // SAFETY: as above.
        #[cfg(target_arch = "x86_64")]
        Isa::Avx2 => unsafe { avx2::run(work) },
        _ => portable::run(work),
    }
}

// The compiler gives a module one thread, and each `run` has hundreds of copies. So each has a module of its own.

mod portable {
    /// Kept out of line so that code which seldom runs does not sit among code which does.
    #[inline(never)]
    pub fn run<R>(work: impl FnOnce() -> R) -> R {
        work()
    }
}

#[cfg(target_arch = "x86_64")]
mod avx2 {
    #[target_feature(enable = "avx2,fma,bmi1,bmi2,lzcnt")]
    pub fn run<R>(work: impl FnOnce() -> R) -> R {
        work()
    }
}

#[cfg(target_arch = "x86_64")]
mod avx512 {
    #[target_feature(enable = "avx512f,avx512bw,avx512dq,avx512vl,bmi1,bmi2,lzcnt")]
    pub fn run<R>(work: impl FnOnce() -> R) -> R {
        work()
    }
}
