//! Times a builder and a validator, as the Python package's `examples/timing.py` does.
//!
//!     cargo run --release --example timing -- client.toml TRANSFERS BLOCKS [verify]

mod rollup;

use forkwood_client::{Client, ClientConfig, ExecutorView, ViewOptions};
use forkwood_trees::{ExpectedRoots, Field};
use rollup::{Transfer, execute};
use std::{collections::BTreeMap, error::Error, time::Instant};

#[derive(Default)]
struct Times(BTreeMap<&'static str, Vec<f64>>);

impl Times {
    async fn of<T>(&mut self, step: &'static str, work: impl Future<Output = T>) -> T {
        let (started, result) = (Instant::now(), work.await);
        self.0.entry(step).or_default().push(started.elapsed().as_secs_f64());
        result
    }
}

#[tokio::main(worker_threads = 4)]
async fn main() -> Result<(), Box<dyn Error>> {
    let [_, config, count, blocks, verify @ ..] = &Vec::from_iter(std::env::args())[..] else {
        return Err("usage: timing CLIENT.TOML TRANSFERS BLOCKS [verify]".into());
    };
    let (config, mut times) = (ClientConfig::load(config)?, Times::default());
    let (builder, validator) = (Client::connect(&config).await?, Client::connect(&config).await?);
    validator.expect_no_building();
    for _ in 0..blocks.parse()? {
        let transfer = |_| Transfer { nullifier: field(), from: field(), to: field(), amount: 1 };
        let (transfers, tip) =
            (Vec::from_iter((0..count.parse()?).map(transfer)), builder.tip().await?);
        let built = ExecutorView::at(&builder, tip.clone(), ViewOptions::default())?;
        let checked = ExecutorView::at(&validator, tip.clone(), ViewOptions::default())?;

        times.of("builder dry_run", built.dry_run(&transfers, execute)).await?;
        times.of("builder execute", execute_all(&built, &transfers)).await?;
        let publish = async { (built.publish_keys(), built.publish().await) };
        let (keys, published) = times.of("builder publish", publish).await;
        let published = published?;
        times.of("validator load", checked.load(&keys)).await;
        times.of("validator execute", execute_all(&checked, &transfers)).await?;
        let roots = times.of("validator roots", async { checked.roots().await }).await?;
        if !verify.is_empty() {
            let opened = ExecutorView::open_verifying(&validator, tip, published, &keys);
            let verifier = times.of("verifier open", opened).await?;
            times.of("verifier execute", execute_all(&verifier, &transfers)).await?;
            assert_eq!(times.of("verifier roots", async { verifier.roots().await }).await?, roots);
        }
        built.commit_expecting(vec![], ExpectedRoots::of(&roots)).await?;
    }
    for (step, mut seconds) in times.0 {
        seconds.sort_by(f64::total_cmp);
        println!("{step}: {:.2} ms", seconds[seconds.len() / 2] * 1e3);
    }
    Ok(())
}

async fn execute_all(view: &ExecutorView, transfers: &[Transfer]) -> forkwood_trees::Result<()> {
    for transfer in transfers {
        execute(view.clone(), transfer).await?;
    }
    Ok(())
}

fn field() -> Field {
    let mut bytes: [u8; 32] = rand::random();
    bytes[0] = 0;
    Field::from_bytes(bytes).expect("248 bits are below the modulus")
}
