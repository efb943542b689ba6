//! Headers, ids and errors as generated messages and gRPC statuses, and back.

use super::protobuf::{field_from_bytes, malformed};
use crate::proto::{self, ErrorCode};
use forkwood_trees::{BlockNumber, Code, Error, Header, Height, Result, TreeState};
use http::HeaderValue;
use tonic::{Code as Grpc, Status, metadata::BinaryMetadataValue};

const CODE_TRAILER: &str = "forkwood-code";

const CODES: [(Code, ErrorCode, Grpc); 16] = [
    (Code::InvalidArgument, ErrorCode::InvalidArgument, Grpc::InvalidArgument),
    (Code::ForkNotFound, ErrorCode::ForkNotFound, Grpc::NotFound),
    (Code::BlockNotFound, ErrorCode::BlockNotFound, Grpc::NotFound),
    (Code::BlockPruned, ErrorCode::BlockPruned, Grpc::NotFound),
    (Code::StaleBase, ErrorCode::StaleBase, Grpc::Aborted),
    (Code::DuplicateKey, ErrorCode::DuplicateKey, Grpc::AlreadyExists),
    (Code::Finalized, ErrorCode::Finalized, Grpc::FailedPrecondition),
    (Code::NoCheckpoint, ErrorCode::NoCheckpoint, Grpc::FailedPrecondition),
    (Code::TreeFull, ErrorCode::TreeFull, Grpc::FailedPrecondition),
    (Code::Overloaded, ErrorCode::Overloaded, Grpc::ResourceExhausted),
    (Code::Unavailable, ErrorCode::Unavailable, Grpc::Unavailable),
    (Code::OutcomeUnknown, ErrorCode::OutcomeUnknown, Grpc::Unknown),
    (Code::NotCommitted, ErrorCode::NotCommitted, Grpc::Aborted),
    (Code::PermissionDenied, ErrorCode::PermissionDenied, Grpc::PermissionDenied),
    (Code::Corrupt, ErrorCode::Corrupt, Grpc::DataLoss),
    (Code::Storage, ErrorCode::Storage, Grpc::Internal),
];

fn row(code: Code) -> (Code, ErrorCode, Grpc) {
    *CODES.iter().find(|row| row.0 == code).expect("every code has a row")
}

/// The gRPC status for an error, with the exact code in the trailer `forkwood-code`.
pub fn to_status(error: Error) -> Status {
    let mut status = Status::new(row(error.code).2, error.message);
    let name = error.code.to_string().parse().expect("a code's name is ASCII");
    status.metadata_mut().insert(CODE_TRAILER, name);
    status
}

/// `None` for a status that is not Forkwood's, and so says nothing about the call's effect.
pub fn from_status(status: &Status) -> Option<Error> {
    let name = status.metadata().get(CODE_TRAILER)?;
    let (code, ..) = CODES.iter().find(|row| *name == row.0.to_string())?;
    Some(code.because(status.message()))
}

/// Whether a refusal with this code says that a change did not happen, and never will.
pub fn is_verdict(code: Code) -> bool {
    use Code::*;
    !matches!(
        code,
        Overloaded | Unavailable | OutcomeUnknown | Corrupt | Storage | PermissionDenied
    )
}

/// Once a change may have reached the log, only a verdict can say that it did not happen.
pub fn verdict_or_unknown(error: Error) -> Error {
    if is_verdict(error.code) { error } else { Code::OutcomeUnknown.because(error.message) }
}

/// A cluster's name as gRPC encodes a binary header: in base64, without padding.
pub fn cluster_header(cluster: &str) -> HeaderValue {
    let encoded = BinaryMetadataValue::from_bytes(cluster.as_bytes());
    HeaderValue::from_bytes(encoded.as_encoded_bytes()).expect("base64 is fit for a header")
}

/// Reads a fork's id, an attempt's id or a resume token, which is 16 big-endian bytes.
pub fn id_from_bytes(bytes: &[u8]) -> Result<u128> {
    bytes.try_into().map(u128::from_be_bytes).map_err(|_| malformed("an id takes 16 bytes"))
}

impl From<&Error> for proto::Error {
    fn from(error: &Error) -> Self {
        Self { code: row(error.code).1.into(), message: error.message.clone() }
    }
}

impl From<proto::Error> for Error {
    fn from(error: proto::Error) -> Self {
        // Of a code from a later version, nothing is known.
        let known = CODES.iter().find(|row| row.1 == error.code());
        known.map_or(Code::OutcomeUnknown, |row| row.0).because(error.message)
    }
}

impl From<&TreeState> for proto::TreeState {
    fn from(tree: &TreeState) -> Self {
        Self { root: tree.root.to_bytes().into(), size: tree.size }
    }
}

impl TryFrom<proto::TreeState> for TreeState {
    type Error = Error;

    fn try_from(tree: proto::TreeState) -> Result<Self> {
        Ok(Self { root: field_from_bytes(&tree.root)?, size: tree.size })
    }
}

impl From<&Header> for proto::Header {
    fn from(header: &Header) -> Self {
        Self {
            number: header.number.0,
            parent: header.parent.0,
            height: header.height.0,
            trees: header.trees.iter().map(Into::into).collect(),
            metadata: header.metadata.clone(),
        }
    }
}

impl TryFrom<proto::Header> for Header {
    type Error = Error;

    fn try_from(header: proto::Header) -> Result<Self> {
        Ok(Self {
            number: BlockNumber(header.number),
            parent: BlockNumber(header.parent),
            height: Height(header.height),
            trees: header.trees.into_iter().map(TryInto::try_into).collect::<Result<_>>()?,
            metadata: header.metadata,
        })
    }
}
