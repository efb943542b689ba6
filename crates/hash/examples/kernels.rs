//! Prints nanoseconds per two-input hash, byte conversions included.

use forkwood_hash::{Bytes, Kernel, hash};
use std::hint::black_box;
use std::time::Instant;

const BATCHES: [usize; 6] = [1, 4, 8, 16, 64, 4096];
/// Samples per cell, spread over the run to ride out other load.
const SAMPLES: usize = 100;

/// Each call's first input is the previous call's last output, so calls cannot overlap and a
/// batch of one is a dependent chain.
fn sample(kernel: Kernel, inputs: &mut [[Bytes; 2]], out: &mut [Bytes]) -> f64 {
    let calls = 128usize.div_ceil(inputs.len());
    let start = Instant::now();
    for _ in 0..calls {
        kernel.hash_batch(black_box(inputs), out);
        inputs[0][0] = out[out.len() - 1];
    }
    start.elapsed().as_secs_f64() * 1e9 / (calls * inputs.len()) as f64
}

fn main() {
    let start = Instant::now();
    let mut seed = hash(&[[0; 32]]);
    let first_call = start.elapsed();
    let mut next = || {
        seed = hash(&[seed]);
        seed
    };
    let mut inputs: Vec<_> = (0..4096).map(|_| [next(), next()]).collect();
    let mut out = vec![[0; 32]; inputs.len()];

    let kernels = Kernel::ALL.into_iter().filter(|k| k.is_supported());
    let mut rows: Vec<_> = kernels.map(|k| (k, BATCHES.map(|_| Vec::new()))).collect();
    for _ in 0..SAMPLES {
        for (kernel, row) in &mut rows {
            for (cell, n) in row.iter_mut().zip(BATCHES) {
                cell.push(sample(*kernel, &mut inputs[..n], &mut out[..n]));
            }
        }
    }

    println!("ns per hash, best (median)");
    println!("{:<10}{}", "batch", BATCHES.map(|n| format!("{n:>15}")).concat());
    for (kernel, row) in rows {
        let cells = row.map(|mut ns| {
            ns.sort_by(f64::total_cmp);
            format!("{:>15}", format!("{:.0} ({:.0})", ns[0], ns[SAMPLES / 2]))
        });
        println!("{:<10}{}", format!("{kernel:?}"), cells.concat());
    }
    println!("first call, which builds tables: {first_call:.1?}");
}
