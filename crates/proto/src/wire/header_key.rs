//! The conversions of `HeaderKey`.

use super::protobuf::{field_from_bytes, malformed};
use crate::proto::{self, header_key::Key};
use forkwood_trees::{Error, HeaderKey, Result, TreeId};

impl From<&HeaderKey> for proto::HeaderKey {
    fn from(key: &HeaderKey) -> Self {
        let key = match key {
            HeaderKey::Metadata(bytes) => Key::Metadata(bytes.clone()),
            HeaderKey::Root(tree, root) => {
                Key::Root(proto::Key { tree: tree.0.into(), key: root.to_bytes().into() })
            }
        };
        Self { key: Some(key) }
    }
}

impl TryFrom<proto::HeaderKey> for HeaderKey {
    type Error = Error;

    fn try_from(message: proto::HeaderKey) -> Result<Self> {
        Ok(match message.key.ok_or_else(|| malformed("give either `metadata` or `root`"))? {
            Key::Metadata(bytes) => Self::Metadata(bytes),
            Key::Root(proto::Key { tree, key }) => {
                let tree = tree.try_into().map_err(|_| malformed("there is no such tree"))?;
                Self::Root(TreeId(tree), field_from_bytes(&key)?)
            }
        })
    }
}
