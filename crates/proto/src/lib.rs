//! What Forkwood's clients and servers share: the protocol's messages and framing, and the files
//! that set up a connection. Applications use `forkwood-client`, which re-exports what they need.

#![warn(missing_docs)]

mod authorities;
mod overview;
mod reloading;
mod settings;
mod timing;
mod tls;
pub mod wire;

/// The messages and tonic stubs that are generated from `forkwood.proto`.
#[allow(missing_docs, reason = "generated code")]
pub mod proto {
    tonic::include_proto!("forkwood.v1");

    /// For the reflection service.
    pub const FILE_DESCRIPTOR_SET: &[u8] = tonic::include_file_descriptor_set!("forkwood");
}

pub use authorities::{Authorities, end_of};
pub use reloading::Reloading;
pub use settings::{in_file, read_settings};
pub use tls::TlsFiles;
