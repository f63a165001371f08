//! Gives a workspace a long past, in a minute where real steps would take hours. It is for timing a loop's start and a recovery.
//!
//! ```text
//! cargo run --release -p stepwise-ledger --example age -- STORE/manifests/STEM/NEWEST STEPS [fed]
//! ```
//!
//! The workspace must have a checkpoint and no step, and its cluster must be stopped. Start the next with new masters. Each night
//! has 500,000 steps, of which every tenth is a scorer's. With `fed`, each step is other work than the last.

use std::error::Error;
use std::fs;
use std::path::Path;
use std::sync::Arc;

use stepwise_ledger::format::{decode_manifest, encode_history, encode_manifest};
use stepwise_ledger::history::{Request, RunId, Stretch};
use stepwise_ledger::manifest::{Archive, history_path};
use stepwise_protocol::StepNumber;
use stepwise_protocol::store_identity::{file_of, path_of};

const NIGHT: u64 = 500_000;
const STRETCH: u64 = 4096;
const FILE: u64 = 16 * STRETCH;

fn request(before: u64, is_fed: bool) -> Request {
    let (night, at) = (before / NIGHT, before % NIGHT);
    let key = match at % 10 {
        9 => format!("s{night}-{}", at / 10),
        _ => format!("n{night}/f/{}", at - at / 10),
    };
    let work = u128::from(if is_fed { before } else { night })
        .wrapping_mul(0x9e37_79b9_7f4a_7c15_f39c_c060_5ced_c835);
    Request { run: RunId(9), key: key.into(), work: work.to_le_bytes() }
}

fn main() -> Result<(), Box<dyn Error>> {
    let arguments = Vec::from_iter(std::env::args().skip(1));
    let [manifest, steps, options @ ..] = &arguments[..] else {
        return Err("give a manifest and a count".into());
    };
    let (steps, is_fed): (u64, _) = (steps.parse()?, options == ["fed"]);
    let store = Path::new(manifest).ancestors().nth(3).ok_or("the manifest is in no store")?;
    let mut metadata = decode_manifest(&fs::read(manifest)?)?;
    if metadata.head.0 > 0 || metadata.base.is_none() {
        return Err("the workspace must have a checkpoint and no step".into());
    }
    for after in (0..steps).step_by(FILE as usize) {
        let last = steps.min(after + FILE);
        let stretch = |previous| Stretch {
            first: StepNumber(previous + 1),
            previous: StepNumber(previous),
            requests: (previous..last.min(previous + STRETCH)).map(|it| request(it, is_fed)).collect(),
        };
        let archive = Archive { serial: metadata.serial, last: StepNumber(last) };
        let path = history_path(&metadata.folder, StepNumber(after), archive);
        let file = store.join(file_of(&path, path_of(manifest).1));
        fs::create_dir_all(file.parent().expect("it is in a folder"))?;
        fs::write(file, encode_history((after..last).step_by(STRETCH as usize).map(stretch).collect()))?;
        metadata.archives.push(archive);
    }
    (metadata.head, metadata.committed) = (StepNumber(steps), StepNumber(steps));
    metadata.checkpoints.iter_mut().for_each(|it| Arc::make_mut(it).step = StepNumber(steps));
    Ok(fs::write(manifest, encode_manifest(&metadata, metadata.committed))?)
}
