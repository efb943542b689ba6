//! A `forkwood run` process, driven through its standard input and output.

use anyhow::{Context, Result, bail, ensure};
use forkwood_trees::{Genesis, Item, Op, Read, TreeId, TreeKind, WitnessKind};
use serde_json::{Value, json};
use std::{path::Path, process::Stdio};
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader, Lines};
use tokio::process::{Child, ChildStdin, ChildStdout, Command};

pub struct ScriptPipe {
    genesis: Genesis,
    input: ChildStdin,
    output: Lines<BufReader<ChildStdout>>,
    _killed_on_drop: Child,
}

impl ScriptPipe {
    pub fn start(data: &Path, genesis: Genesis) -> Result<Self> {
        let mut command = Command::new(std::env::current_exe()?);
        command.arg("run").arg("--data").arg(data).kill_on_drop(true);
        let mut child = command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn()?;
        let (input, output) = child.stdin.take().zip(child.stdout.take()).expect("both are piped");
        Ok(Self { genesis, input, output: BufReader::new(output).lines(), _killed_on_drop: child })
    }

    /// Sends whole lines, and gives the last one's answer.
    pub async fn ask(&mut self, lines: &str) -> Result<String> {
        let sending = async { anyhow::Ok(self.input.write_all(lines.as_bytes()).await?) };
        let receiving = async {
            let mut answer = String::new();
            for _ in lines.lines() {
                answer = self.output.next_line().await?.context("`run` ended")?;
                ensure!(!answer.contains("\"error\""), "`run` refused a line: {answer}");
            }
            Ok(answer)
        };
        Ok(tokio::try_join!(sending, receiving)?.1)
    }

    /// The script's lines for these ops. `view` is `("fork", name)` or `("block", number)`.
    pub fn lines(&self, view: (&str, Value), ops: &[Op]) -> Result<String> {
        let line = |op| {
            let mut request = self.request(op)?;
            request[view.0] = view.1.clone();
            Ok(format!("{request}\n"))
        };
        ops.iter().map(line).collect()
    }

    fn request(&self, op: &Op) -> Result<Value> {
        let name = |tree: &TreeId| self.genesis.trees[tree.at()].name.clone();
        let listed = |tree: &TreeId, items: &[Item]| -> Value {
            let pairs = self.genesis.trees[tree.at()].kind == TreeKind::IndexedMap;
            items
                .iter()
                .map(|i| if pairs { json!([i.key, i.value]) } else { json!(i.key) })
                .collect()
        };
        Ok(match op {
            Op::Write(write) => {
                let trees =
                    write.trees.iter().map(|(tree, items)| (name(tree), listed(tree, items)));
                json!({"op": "write", "leaves": Value::Object(trees.collect())})
            }
            Op::Insert { tree, items, witness } => {
                let mut insert =
                    json!({"op": "insert", "tree": name(tree), "witness": "sequential"});
                insert["leaves"] = listed(tree, items);
                if let WitnessKind::Batch { subtree_height } = witness {
                    (insert["witness"], insert["subtree_height"]) =
                        ("batch".into(), (*subtree_height).into());
                }
                insert
            }
            Op::Checkpoint => json!({"op": "checkpoint"}),
            Op::Revert => json!({"op": "revert"}),
            Op::Keep => json!({"op": "keep"}),
            Op::Publish => json!({"op": "publish"}),
            Op::Match(_) => bail!("a script cannot name its writes by their digests"),
            Op::Read(read) => match read {
                Read::Roots => json!({"op": "roots"}),
                Read::Sizes
                | Read::Values { .. }
                | Read::SharedValues { .. }
                | Read::Fingerprints { .. } => {
                    bail!("a script cannot ask for sizes or values alone")
                }
                Read::Get { tree, keys, paths } => {
                    json!({"op": "get", "tree": name(tree), "keys": keys, "paths": paths})
                }
                Read::Multiproof { tree, keys } => {
                    json!({"op": "multiproof", "tree": name(tree), "keys": keys})
                }
                Read::Leaf { tree, index } => {
                    json!({"op": "leaf", "tree": name(tree), "index": index})
                }
                Read::Path { tree, index } => {
                    json!({"op": "path", "tree": name(tree), "index": index})
                }
                Read::LowLeaf { tree, key } => {
                    json!({"op": "low_leaf", "tree": name(tree), "key": key})
                }
                Read::Find { tree, values, from } => {
                    json!({"op": "find", "tree": name(tree), "values": values, "from": from})
                }
                Read::LeafBlock { tree, indices } => {
                    json!({"op": "leaf_block", "tree": name(tree), "indices": indices})
                }
            },
        })
    }
}
