//! One task's time in a step, booked in order of urgency.

/// Less urgent jobs fill the gaps that the others leave, as they do in a real task.
#[derive(Clone, Default)]
pub(super) struct Agenda {
    /// Ascending.
    gaps: Vec<(f64, f64)>,
    end: f64,
    last_job: Option<usize>,
}

impl Agenda {
    pub fn clear(&mut self) {
        self.gaps.clear();
        (self.end, self.last_job) = (0.0, None);
    }

    /// When a job that is ready at some time will end, and the job that it had to queue behind, if any.
    #[inline]
    pub fn book(&mut self, job: usize, ready: f64, mut seconds: f64) -> (f64, Option<usize>) {
        if ready >= self.end {
            self.gaps.extend((ready > self.end).then_some((self.end, ready)));
            (self.end, self.last_job) = (ready + seconds, Some(job));
            return (self.end, None);
        }
        let first = self.gaps.partition_point(|gap| gap.1 <= ready);
        while let Some(gap) = self.gaps.get_mut(first) {
            let (start, end) = (gap.0.max(ready), gap.1);
            if start + seconds < end {
                let before = (std::mem::replace(&mut gap.0, start + seconds), start);
                if before.1 > before.0 {
                    self.gaps.insert(first, before);
                }
                return (start + seconds, None);
            }
            // What is left of the gap before the job is seldom of use.
            seconds -= end - start;
            self.gaps.remove(first);
        }
        self.end += seconds;
        (self.end, self.last_job.replace(job))
    }
}
