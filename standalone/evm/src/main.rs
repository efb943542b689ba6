//! revm on a view: a builder with a dry run, a validator on a fork, and one that has only a witness.
//! Every result, and the last state, is compared with revm's own database in memory.
//!
//!     forkwood cluster up --dir c --hash keccak256
//!     cargo run --manifest-path standalone/evm/Cargo.toml -- c/client.toml

mod state;

use anyhow::{Context as _, Result, ensure};
use forkwood_client::{Client, ClientConfig, ExecutorView};
use forkwood_trees::seed::mix;
use revm::context::{TxEnv, result::EVMError, result::ExecutionResult};
use revm::primitives::{Address, U256, hex, keccak256};
use revm::{Context, Database, ExecuteCommitEvm, ExecuteEvm, MainBuilder, MainContext};
use revm::{database::InMemoryDB, state::AccountInfo};
use state::{State, ViewError};

const USERS: u64 = 1000;
const TXS_PER_BLOCK: u64 = 2000;
/// Moves one token from the caller to the address in the call's data. Balances wrap around, and so
/// take all 256 bits. The first nine bytes deploy the rest.
const TOKEN: [u8; 40] = hex!(
    "601f8060095f395ff3"
    "335f5260205f208054600190039055"
    "5f355f5260205f208054600101905500"
);

/// `None` for a transaction that is not valid, which changes nothing.
async fn execute(view: ExecutorView, tx: &TxEnv) -> Result<Option<ExecutionResult>, ViewError> {
    let mut state = State(view);
    let ran = Context::mainnet().with_db(&mut state).build_mainnet().transact(tx.clone());
    match ran {
        Ok(ran) => state.apply(&ran.state).map(|()| Some(ran.result)),
        Err(EVMError::Database(error)) => Err(error),
        Err(_) => Ok(None),
    }
}

async fn execute_all(view: &ExecutorView, txs: &[TxEnv]) -> Result<Vec<Option<ExecutionResult>>> {
    let mut results = Vec::new();
    for tx in txs {
        results.push(execute(view.clone(), tx).await?);
    }
    Ok(results)
}

/// Builds, validates and commits one block.
async fn slot(client: &Client, txs: &[TxEnv]) -> Result<Vec<Option<ExecutionResult>>> {
    let builder = ExecutorView::open(client, None).await?;
    builder.dry_run(txs, execute).await?;
    let results = execute_all(&builder, txs).await?;
    let (keys, roots) = (builder.publish_keys(), builder.publish().await?);

    let validator = ExecutorView::open(client, Some(builder.base().number)).await?;
    validator.load(&keys).await;
    execute_all(&validator, txs).await?;
    ensure!(validator.roots().await? == roots, "the validator disagrees");

    let parent = builder.base().clone();
    let stateless = ExecutorView::open_verifying(client, parent, roots.clone(), &keys).await?;
    execute_all(&stateless, txs).await?;
    ensure!(stateless.roots().await? == roots, "the stateless validator disagrees");

    let (fetches, block) = (builder.fetches(), builder.commit(Vec::new()).await?);
    println!("block {}: {} transactions, {fetches:?}", block.number, txs.len());
    Ok(results)
}

#[tokio::main]
async fn main() -> Result<()> {
    let config = std::env::args().nth(1).context("usage: evm CLIENT.TOML")?;
    let client = Client::connect(&ClientConfig::load(config)?).await?;
    // Each run has users of its own, so that it can follow another on one chain.
    let run = client.tip().await?.number.0;
    let user =
        |n: u64| Address::from_word(keccak256([run, n].map(u64::to_be_bytes).as_flattened()));

    let (funding, mut reference) =
        (ExecutorView::open(&client, None).await?, InMemoryDB::default());
    let rich = AccountInfo::default().with_balance(U256::from(1_u128 << 100));
    for address in (0..USERS).map(user) {
        let funded = State(funding.clone()).set_account(address, Some(&rich));
        funded.context("Keccak keys need a state with another hash than poseidon2")?;
        reference.insert_account_info(address, rich.clone());
    }
    // Earlier runs have paid their fees there.
    let beneficiary = State(funding.clone()).basic(Address::ZERO)?;
    reference.insert_account_info(Address::ZERO, beneficiary.unwrap_or_default());
    funding.commit(Vec::new()).await?;

    let mut nonces = vec![0; USERS as usize];
    let mut tx_from = |n: u64| {
        nonces[n as usize] += 1;
        TxEnv::builder()
            .caller(user(n))
            .nonce(nonces[n as usize] - 1)
            .gas_limit(500_000)
            .gas_price(1)
    };
    let mut blocks = vec![vec![tx_from(0).create().data(TOKEN.into()).build_fill()]];
    for block in 1..=3 {
        let transfer = |n| {
            let (tx, to) = (tx_from(mix(block, n) % USERS), user(mix(!block, n) % (2 * USERS)));
            match n % 4 {
                0 => tx.call(to).value(U256::from(n + 1)).build_fill(),
                _ => tx.call(user(0).create(0)).data(to.into_word().into()).build_fill(),
            }
        };
        blocks.push((0..TXS_PER_BLOCK).map(transfer).collect());
    }

    for txs in &blocks {
        for (tx, result) in txs.iter().zip(slot(&client, txs).await?) {
            let mut evm = Context::mainnet().with_db(&mut reference).build_mainnet();
            let expected = evm.transact_commit(tx.clone())?;
            ensure!(expected.is_success() && result == Some(expected), "{tx:?} gave {result:?}");
        }
    }
    let (mut state, mut slots) = (State(ExecutorView::open(&client, None).await?), 0);
    for (&address, account) in &reference.cache.accounts {
        ensure!(state.basic(address)? == account.info(), "the account {address} differs");
        for (&slot, &value) in &account.storage {
            ensure!(state.storage(address, slot)? == value, "a slot of {address} differs");
            slots += 1;
        }
    }
    println!("{} accounts and {slots} slots equal revm's", reference.cache.accounts.len());
    Ok(())
}
