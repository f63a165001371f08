//! Measures what a byte of checkpoint costs in a folder, against `object_store`'s buffered writes.
//!
//! `cargo run --release -p stepwise-checkpoint --example write_cost [FOLDER]`

use std::time::{Duration, Instant};

use futures_util::future::join_all;
use object_store::ObjectStoreExt;
use object_store::local::LocalFileSystem;
use rustix::time::{ClockId, clock_gettime};
use stepwise_checkpoint::Store;
use stepwise_protocol::{Piece, Rows};
use stepwise_tensor::{DType, Tensor};

const WRITERS: usize = 16;
const PARTS_EACH: usize = 16;
const ROWS: usize = 65_536;
const WIDTH: usize = 32;

fn cpu_time() -> Duration {
    clock_gettime(ClockId::ProcessCPUTime).try_into().unwrap()
}

async fn measure(label: &str, write: impl AsyncFn(String)) {
    let (began, cpu_before) = (Instant::now(), cpu_time());
    let writer = async |writer: usize| {
        for part in 0..PARTS_EACH {
            write(format!("{label}/checkpoint/{writer}-{part}")).await;
        }
    };
    join_all((0..WRITERS).map(writer)).await;
    let gigabytes = (WRITERS * PARTS_EACH * ROWS * WIDTH * size_of::<f32>()) as f64 / 1e9;
    let (rate, cost) =
        (gigabytes / began.elapsed().as_secs_f64(), (cpu_time() - cpu_before).div_f64(gigabytes));
    println!("{label:>9}: {rate:5.2} GB/s, {:4} ms of CPU a GB", cost.as_millis());
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<(), Box<dyn std::error::Error>> {
    let parent = std::env::args_os().nth(1).map_or_else(std::env::temp_dir, Into::into);
    let mut values = Tensor::private(DType::F32, &[ROWS + 1, WIDTH])?;
    values.values_mut().iter_mut().enumerate().for_each(|(index, value)| *value = index as f32);
    let piece = |first| Piece { rows: Rows::Range(0..ROWS), values: values.slice_rows(first..first + ROWS) };
    let (aligned, unaligned) = (piece(0), piece(1));
    let bytes = bytes::Bytes::copy_from_slice(aligned.values.bytes());
    for _ in 0..3 {
        let root = tempfile::tempdir_in(&parent)?;
        let store = Store::open(&root.path().to_string_lossy())?;
        let buffered = LocalFileSystem::new_with_prefix(root.path())?.with_fsync(true);
        measure("buffered", async |name| {
            std::hint::black_box(twox_hash::XxHash3_64::oneshot(&bytes));
            buffered.put(&name.into(), bytes.clone().into()).await.unwrap();
        })
        .await;
        measure("aligned", async |name| drop(store.write_part(&name, &aligned).await.unwrap())).await;
        measure("unaligned", async |name| drop(store.write_part(&name, &unaligned).await.unwrap())).await;
    }
    Ok(())
}
