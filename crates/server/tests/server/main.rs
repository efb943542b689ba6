//! Servers in this process, reached over loopback with TLS, as clients reach them.

mod access;
mod chain;
mod commit_outcome;
mod digests;
mod draining;
mod events;
mod executor_view;
mod expected_roots;
mod failover;
mod fork_order;
mod last_resort;
mod limits;
mod lost_forks;
mod misread_input;
mod neighbours;
mod own_authority;
mod placement;
mod proposals;
mod proxy;
mod refused_changes;
mod replay;
mod resume;
mod shared_connection;
mod standard_grpc;
mod support;
mod timing;
