//! The EVM's state in one map of a view, under Keccak keys.
//!
//! An account has three slots, a word of its storage has one, and code has one for its length and
//! one for every 32 bytes. A slot that was never written reads as zero, as in the EVM.

use forkwood_client::ExecutorView;
use forkwood_trees::{Error, Field, TreeId};
use futures::{FutureExt, future::try_join_all};
use revm::primitives::{Address, AddressMap, B256, KECCAK_EMPTY, U256, keccak256};
use revm::state::{Account, AccountInfo};
use revm::{Database, bytecode::Bytecode, database_interface::DBErrorMarker};
use tokio::{runtime::Handle, task::block_in_place};

const TREE: TreeId = TreeId::PUBLIC_DATA;

/// The view's own error, as revm wants one. It says nothing about the transaction.
#[derive(Debug, thiserror::Error)]
#[error(transparent)]
pub struct ViewError(#[from] pub Error);

impl DBErrorMarker for ViewError {}

pub struct State(pub ExecutorView);

fn key(kind: &[u8; 4], owner: B256, position: U256) -> Field {
    Field::new(keccak256([kind, &owner[..], &position.to_be_bytes::<32>()].concat()).0)
}

/// Of the nonce, the balance and the code's hash, which is zero if there is no such account.
fn account_keys(address: Address) -> [Field; 3] {
    [0, 1, 2].map(|part| key(b"acct", address.into_word(), U256::from(part)))
}

fn storage_key(address: Address, slot: U256) -> Field {
    key(b"stor", address.into_word(), slot)
}

/// Of the length, and then of each word.
fn code_keys(hash: B256) -> impl Iterator<Item = Field> {
    (0_u32..).map(move |word| key(b"code", hash, U256::from(word)))
}

impl State {
    /// revm cannot wait, so a miss blocks its thread. A dry run and a witness never miss.
    fn read(&self, keys: impl IntoIterator<Item = Field>) -> Result<Vec<U256>, ViewError> {
        let mut values = try_join_all(keys.into_iter().map(|key| self.0.get(TREE, key)));
        let cached = (&mut values).now_or_never();
        let values =
            cached.unwrap_or_else(|| block_in_place(|| Handle::current().block_on(values)));
        let word = |value: Option<Field>| U256::from_be_bytes(value.unwrap_or_default().to_bytes());
        Ok(values?.into_iter().map(word).collect())
    }

    fn write(&self, key: Field, value: U256) -> Result<(), ViewError> {
        Ok(self.0.put(TREE, key, Field::new(value.to_be_bytes()))?)
    }

    pub fn set_account(
        &self,
        address: Address,
        info: Option<&AccountInfo>,
    ) -> Result<(), ViewError> {
        let words = info.map(|it| [U256::from(it.nonce), it.balance, it.code_hash.into()]);
        let mut slots = account_keys(address).into_iter().zip(words.unwrap_or_default());
        slots.try_for_each(|(key, word)| self.write(key, word))
    }

    fn set_code(&self, hash: B256, code: &[u8]) -> Result<(), ViewError> {
        let words = code.chunks(32).map(|chunk| B256::right_padding_from(chunk).into());
        let mut slots = code_keys(hash).zip([U256::from(code.len())].into_iter().chain(words));
        slots.try_for_each(|(key, word)| self.write(key, word))
    }

    /// Writes what one transaction has changed. revm gives that in hash maps, and roots depend on
    /// the order in which keys are first written, so it is sorted.
    pub fn apply(&self, changes: &AddressMap<Account>) -> Result<(), ViewError> {
        let mut accounts = Vec::from_iter(changes.iter().filter(|(_, it)| it.is_touched()));
        accounts.sort_by_key(|(address, _)| *address);
        for (&address, account) in accounts {
            // Only the transaction that makes a contract can destroy it, so no storage is left.
            if account.is_selfdestructed() || account.is_empty() {
                self.set_account(address, None)?;
                continue;
            }
            let info = &account.info;
            self.set_account(address, Some(info))?;
            let is_new = info.code_hash != account.original_info().code_hash;
            if let Some(code) =
                info.code.as_ref().filter(|_| is_new && info.code_hash != KECCAK_EMPTY)
            {
                self.set_code(info.code_hash, code.original_byte_slice())?;
            }
            let mut slots = Vec::from_iter(account.changed_storage_slots());
            slots.sort_by_key(|(slot, _)| *slot);
            for (&slot, change) in slots {
                self.write(storage_key(address, slot), change.present_value)?;
            }
        }
        Ok(())
    }
}

impl Database for State {
    type Error = ViewError;

    fn basic(&mut self, address: Address) -> Result<Option<AccountInfo>, ViewError> {
        let words = self.read(account_keys(address))?;
        let (nonce, balance, code_hash) =
            (words[0].saturating_to(), words[1], B256::from(words[2]));
        let info = AccountInfo { nonce, balance, code_hash, code: None, ..AccountInfo::default() };
        Ok(Some(info).filter(|_| !code_hash.is_zero()))
    }

    /// It keeps no code from one block to the next. The builder's list of keys would then lack the
    /// code's, and a stateless validator could not run a valid block.
    fn code_by_hash(&mut self, hash: B256) -> Result<Bytecode, ViewError> {
        let length: usize = self.read(code_keys(hash).take(1))?[0].saturating_to();
        let words = self.read(code_keys(hash).skip(1).take(length.div_ceil(32)))?;
        let code = Vec::from_iter(words.iter().flat_map(U256::to_be_bytes::<32>).take(length));
        // In a dry run, the words that are still to be fetched are zeros.
        Ok(Bytecode::new_raw_checked(code.into()).unwrap_or_default())
    }

    fn storage(&mut self, address: Address, slot: U256) -> Result<U256, ViewError> {
        Ok(self.read([storage_key(address, slot)])?[0])
    }

    /// This rollup has no block hashes.
    fn block_hash(&mut self, _: u64) -> Result<B256, ViewError> {
        Ok(B256::ZERO)
    }
}
