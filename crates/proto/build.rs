//! Generates the protocol's messages and stubs, without a system `protoc`.

use prost::Message;
use std::{env, error::Error, fs, path::Path};

fn main() -> Result<(), Box<dyn Error>> {
    println!("cargo:rerun-if-changed=forkwood.proto");
    let files = protox::compile(["forkwood.proto"], ["."])?;
    fs::write(Path::new(&env::var("OUT_DIR")?).join("forkwood.bin"), files.encode_to_vec())?;
    let mut builder = tonic_prost_build::configure().btree_map(".").generate_default_stubs(true);
    let shown_as_json = "Server ServerStatus BlockRange ForkInfo ClusterOverview ServerRow \
                         HolderRole Spread Floor ExtentCounts TreeExtents Zone ServerLimits HeldHead";
    for message in shown_as_json.split(' ') {
        let derive = "#[derive(serde::Serialize, serde::Deserialize)]";
        builder = builder.message_attribute(format!("forkwood.v1.{message}"), derive);
    }
    Ok(builder.compile_fds(files)?)
}
