//! Bringing the data directories of older releases up to date. A new migration goes here.
//!
//! A field that an older file merely lacks needs none, and is handled where that file is read.

pub mod format_1;
pub mod untied;
