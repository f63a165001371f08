//! The promises must hold while plans change under running steps, so the seeds must really make them change. The
//! leader's log says when they do.

use std::io::Write;
use std::sync::Mutex;

use stepwise_simulator::{Family, sweep};

static LOG: Mutex<Vec<u8>> = Mutex::new(Vec::new());

struct Log;

impl Write for Log {
    fn write(&mut self, bytes: &[u8]) -> std::io::Result<usize> {
        LOG.lock().unwrap().write(bytes)
    }

    fn flush(&mut self) -> std::io::Result<()> {
        Ok(())
    }
}

#[test]
fn the_promises_hold_while_plans_are_replaced_and_taken_back() {
    tracing_subscriber::fmt().with_writer(|| Log).with_ansi(false).init();
    let threads = std::thread::available_parallelism().map_or(1, |cores| cores.get().min(8));
    let summary = sweep(Family::Plain.cases(400..1200), threads, |_| {});
    assert_eq!(
        summary.violations.first_key_value(),
        None,
        "see `./run simulate --family plain --trace SEED`"
    );
    let log = String::from_utf8(LOG.lock().unwrap().clone()).unwrap();
    for event in ["changes=true", "changes=false", "went back to", "a machine is slow"] {
        assert!(log.contains(event), "no seed logged {event}");
    }
}
