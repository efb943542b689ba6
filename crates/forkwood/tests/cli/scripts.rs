//! How `forkwood run` treats its input, its output and its store.

use crate::support::{CLUSTER, Shell};
use serde_json::{Value, json};
use std::io::{BufRead, BufReader, Write};

const SCRIPT: &str = r#"{"op":"fork","name":"a"}
{"op":"write","fork":"a","leaves":{"notes":["0xAb"]}}
{"op":"leaf","fork":"a","tree":"notes","index":0}
"#;

#[test]
fn line_ends_marks_spaces_and_blank_lines_change_no_answer() {
    let shell = Shell::new();
    let plain = shell.ok_with("run", SCRIPT.as_bytes());
    assert!(plain.ends_with("00ab\"}}\n"), "{plain}");
    for variant in [
        SCRIPT.replace('\n', "\r\n"),
        format!("\u{feff}{SCRIPT}"),
        format!("\n \t\r\n{}", SCRIPT.replace('\n', "\n\n")),
        SCRIPT.replace(':', " :\t").replace('\n', " \n  "),
        SCRIPT.trim_end().to_owned(),
    ] {
        shell.write("script.jsonl", &variant);
        assert_eq!(shell.ok("run script.jsonl"), plain, "{variant:?}");
    }
}

#[test]
fn a_refusal_names_the_file_the_line_and_the_key() {
    let shell = Shell::new();
    let mistakes: [(&[u8], &str); 12] = [
        (
            br#"{"op":"fork","name":"b","base":0}"#,
            r#""base": fork takes only ["op", "name", "proposal", "block"]"#,
        ),
        (br#"{"op":"find","block":0,"tree":"notes","values":[],"From":1}"#, "\"From\""),
        (br#"{"op":"commit","fork":"a","root":{}}"#, "\"root\""),
        (br#"{"op":"checkpoint","fork":"a","block":0}"#, "\"block\""),
        (br#"{"op":"leaf","block":0,"tree":"notes","index":1.5}"#, "\"index\""),
        (br#"{"op":"roots","block":9007199254740992}"#, "\"block\""),
        (br#"{"op":"roots","block":null}"#, "\"block\""),
        (br#"{"op":"write","fork":"a","leaves":{"notes":["0xg"]}}"#, "\"notes\""),
        (br#"{"op":"write","fork":"a","leaves":{"notes":[],"notes":[]}}"#, "twice"),
        (br#"{"op":"tip"} {"op":"tip"}"#, "not a JSON object"),
        (br#"["op","tip"]"#, "not a JSON object"),
        (b"{\"op\":\"\xff\"}", "not a JSON object"),
    ];
    for (line, fault) in mistakes {
        shell.write(
            "s.jsonl",
            [b"\n\n", line, b"\n{\"op\":\"tip\",\"comment\":\"ignored\"}"].concat(),
        );
        let answers = shell.ok("run s.jsonl");
        let (refusal, next) = answers.split_once('\n').unwrap();
        let refusal: Value = serde_json::from_str(refusal).unwrap();
        let message = refusal["message"].as_str().unwrap();
        assert_eq!(refusal["error"], "invalid_argument");
        assert!(message.starts_with("s.jsonl:3: ") && message.contains(fault), "{message}");
        assert_eq!(next, "{\"block\":0,\"height\":0}\n");
    }
}

#[test]
fn each_answer_comes_before_the_next_line_is_complete() {
    let shell = Shell::new();
    let mut run = shell.command("run").spawn().unwrap();
    let mut answers = BufReader::new(run.stdout.take().unwrap()).lines();
    for (input, answer) in [
        ("{\"op\":\"fork\",\"name\":\"a\"}\n\n{\"op\":", r#"{"base":0}"#),
        ("\"checkpoint\",\"fork\":\"a\"}\n", r#"{"depth":1}"#),
    ] {
        run.stdin.as_ref().unwrap().write_all(input.as_bytes()).unwrap();
        assert_eq!(answers.next().unwrap().unwrap(), answer);
    }
    assert!(run.wait().unwrap().success());
}

#[test]
fn proposals_chain_and_commit_by_id() {
    let shell = Shell::with_cluster("");
    for target in ["run", "run --cluster c/client.toml"] {
        let mut run = shell.command(target).spawn().unwrap();
        let (mut input, output) = (run.stdin.take().unwrap(), run.stdout.take().unwrap());
        let mut answers = BufReader::new(output).lines();
        let mut ask = |line: Value| -> Value {
            writeln!(input, "{line}").unwrap();
            serde_json::from_str(&answers.next().unwrap().unwrap()).unwrap()
        };
        let mut seal = |fork: &str, is_new: bool, note: &str| {
            if is_new {
                ask(json!({"op": "fork", "name": fork}));
            }
            ask(json!({"op": "write", "fork": fork, "leaves": {"notes": [note]}}));
            ask(json!({"op": "seal", "fork": fork}))["proposal"].clone()
        };
        let (parent, child) = (seal("a", true, "0x1"), seal("a", false, "0x2"));
        let (twin, twins_child) = (seal("b", true, "0x1"), seal("b", false, "0x2"));
        let commit = |proposal: &Value| json!({"op": "commit", "proposal": proposal});
        let block = |number: u64| json!({"block": number, "height": number});

        assert_eq!(ask(json!({"op": "publish", "proposal": child})), json!({}));
        assert_eq!(ask(json!({"op": "fork", "name": "c", "proposal": child})), json!({}));
        assert_eq!(ask(commit(&child))["error"], "stale_base");
        assert_eq!([ask(commit(&parent)), ask(commit(&parent))], [block(1), block(1)]);
        assert_eq!(ask(commit(&twin))["error"], "stale_base");
        assert_eq!(ask(commit(&twins_child))["error"], "stale_base");
        assert_eq!(ask(commit(&child)), block(2));
        let find = json!({"op": "find", "fork": "c", "tree": "notes", "values": ["0x1", "0x2"]});
        assert_eq!(ask(find), json!({"indices": [0, 1]}));
        assert_eq!(ask(json!({"op": "commit", "fork": "c"})), block(3));
        assert_eq!(ask(commit(&json!("0".repeat(32))))["error"], "fork_not_found");
        assert_eq!(ask(commit(&json!("0x1")))["error"], "invalid_argument");
        drop(input);
        assert!(run.wait().unwrap().success());
    }
}

#[test]
fn a_store_keeps_its_blocks_and_refuses_other_settings() {
    let shell = Shell::new();
    shell.commit_blocks("--data d --profile aztec --history-blocks 4", 1..=3);
    let tip = shell.script("--data d", &[json!({"op": "tip"})]);
    assert_eq!(tip, [json!({"block": 3, "height": 3})]);
    shell.fails("run --data d --profile ledgerline", &["aztec", "ledgerline"]);
    shell.fails("run --data d --history-blocks 5", &["--history-blocks 4"]);
    shell.fails("run --data d missing.jsonl", &["missing.jsonl"]);
}

#[test]
fn a_genesis_file_gives_the_trees_and_its_mistakes_are_located() {
    let shell = Shell::new();
    let genesis =
        "name = \"tiny\"\n[[trees]]\nname = \"log\"\nkind = \"append_only\"\nheight = 4\n";
    let write = |count| json!({"op": "write", "fork": "a", "leaves": {"log": vec!["0x1"; count]}});
    shell.write("g.toml", format!("\u{feff}{}", genesis.replace('\n', " \r\n\r\n")));
    let lines = [json!({"op": "fork", "name": "a"}), write(16), write(1)];
    let answers = shell.script("--genesis g.toml", &lines);
    assert_eq!((&answers[1], &answers[2]["error"]), (&json!({}), &json!("tree_full")));

    shell.write("g.toml", genesis.replace("height", "hieght"));
    shell.fails("run --genesis g.toml", &["g.toml", "line 5", "hieght"]);
    shell.write("g.toml", genesis.replace('4', "99"));
    shell.fails("run --genesis g.toml", &["g.toml", "\"log\"", "height"]);
}

#[test]
fn get_is_a_low_leaf_with_its_leaf_and_path() {
    let shell = Shell::with_cluster("--voters 1");
    let on = |op: &str, key: &str, value: Value| json!({"op": op, "fork": "a", "tree": "public_data", key: value});
    let mut with_paths = on("get", "keys", json!(["0x500", "0x501"]));
    with_paths["paths"] = true.into();
    let lines = [
        json!({"op": "fork", "name": "a"}),
        json!({"op": "write", "fork": "a", "leaves": {"public_data": [["0x500", "0x7"]]}}),
        on("leaf", "index", 128.into()),
        with_paths,
        on("path", "index", 128.into()),
        on("get", "keys", json!(["0x500"])),
        json!({"op": "write", "fork": "a", "leaves": {"notes": ["0x8", "0x9", "0x9"]}}),
        json!({"op": "get", "fork": "a", "tree": "notes", "keys": ["0x9", "0xa"]}),
        on("multiproof", "keys", json!(["0x500", "0x501"])),
    ];
    for target in ["", CLUSTER] {
        let answers = shell.script(target, &lines);
        let (leaf, path) = (&answers[2]["leaf"], &answers[4]["path"]);
        let entry = |present| json!({"index": 128, "present": present, "leaf": leaf, "path": path});
        assert_eq!(answers[3], json!({"entries": [entry(true), entry(false)]}));
        assert_eq!(answers[5], json!({"entries": [{"index": 128, "present": true, "leaf": leaf}]}));
        let notes = &answers[7]["entries"];
        assert_eq!((&notes[0]["index"], &notes[1]["present"]), (&json!(1), &json!(false)));
        let leaves = json!([{"index": 128, "leaf": leaf}]);
        assert_eq!(answers[8], json!({"size": 129, "leaves": leaves, "siblings": [path[7]]}));
    }
}

#[test]
fn a_block_is_shown_by_its_root_or_its_metadata() {
    let shell = Shell::with_cluster("--voters 1");
    let lines = [
        json!({"op": "roots", "block": 0}),
        json!({"op": "fork", "name": "a"}),
        json!({"op": "write", "fork": "a", "leaves": {"notes": ["0x8"]}}),
        json!({"op": "commit", "fork": "a"}),
    ];
    let answers = shell.script(CLUSTER, &lines);
    let root = answers[0]["trees"]["notes"]["root"].as_str().unwrap();
    let block = |arguments: &str| format!("block {CLUSTER} {arguments}");
    assert!(shell.ok(&block(&format!("--tree notes --root {root}"))).starts_with("Block 0:"));
    assert!(shell.ok(&block("--metadata 0x")).starts_with("Block 1:"));
    shell.fails(&block("--metadata 0x01"), &["no canonical block"]);
    shell.fails(&block("--tree nots --root 0x1"), &["nots"]);
}

/// The exit code, and each answer's error or "ok".
fn outcomes(shell: &Shell, line: &str, variables: &[(&str, &str)]) -> (i32, Vec<String>) {
    let output = shell.command(line).envs(variables.iter().copied()).output().unwrap();
    let outcome = |answer: &str| {
        serde_json::from_str::<Value>(answer).unwrap()["error"].as_str().unwrap_or("ok").into()
    };
    let answers = String::from_utf8(output.stdout).unwrap();
    (output.status.code().unwrap(), answers.lines().map(outcome).collect())
}

const DOUBLE_SPEND: &str = r#"{"op":"write","fork":"a","leaves":{"nullifiers":["0x1"]}}"#;
const COMMIT: &str = r#"{"op":"commit","fork":"a"}"#;
const SEAL_AND_COMMIT: &str = r#"{"op":"seal","fork":"a"}
{"op":"commit","fork":"a"}
"#;

#[test]
fn a_fork_that_lacks_a_change_is_neither_sealed_nor_committed() {
    let shell = Shell::with_cluster("--voters 1");
    for target in ["--data d", CLUSTER] {
        for refused in [
            DOUBLE_SPEND,
            r#"{"op":"revert","fork":"a"}"#,
            r#"{"op":"write","fork":"a","leaves":{"nullifiers":["0xg"]}}"#,
            r#"{"op":"wirte","fork":"a","leaves":{}}"#,
            r#"{"op":"write","frok":"a","leaves":{}}"#,
            r#"{"op":"write","fork":"a","leaves":{"null"#,
            r#"{"op":"fork","name":"a"}"#,
        ] {
            shell.write("s", format!("{SCRIPT}{refused}\n{SEAL_AND_COMMIT}{SEAL_AND_COMMIT}"));
            let (code, answers) = outcomes(&shell, &format!("run {target} s"), &[]);
            assert_eq!(answers[4..], ["invalid_argument"; 4], "{refused} on {target}");
            assert_eq!(code, 1);
        }
        shell.fails(&format!("run {target} s"), &["s:5:", "line 4", "--keep-going"]);
        assert_eq!(shell.script(target, &[json!({"op": "tip"})])[0]["block"], 0);
    }
    shell.write("s", format!("{DOUBLE_SPEND}\n{SEAL_AND_COMMIT}"));
    assert_eq!(outcomes(&shell, "run s", &[]), (1, vec!["fork_not_found".into(); 3]));
}

#[test]
fn a_refused_read_or_another_forks_refused_change_holds_no_commit_back() {
    let shell = Shell::with_cluster("--voters 1");
    let earlier = format!("{SCRIPT}{DOUBLE_SPEND}\n");
    let other = earlier.replace("\"a\"", "\"b\"");
    let close = r#"{"op":"close","fork":"a"}"#;
    let reads = r#"{"op":"low_leaf","fork":"a","tree":"notes","key":"0x1"}
        {"op":"leaf","fork":"a"}"#;
    shell.write("s", format!("{earlier}{close}\n{SCRIPT}{other}{reads}\n{COMMIT}"));
    for target in ["", CLUSTER] {
        let (code, answers) = outcomes(&shell, &format!("run {target} s"), &[]);
        let last = ["duplicate_key", "invalid_argument", "invalid_argument", "ok"];
        assert_eq!(answers[11..], last);
        assert_eq!(code, 0);
    }
}

#[test]
fn a_change_of_a_misspelt_fork_holds_all_back_but_not_one_of_a_fork_that_was_refused() {
    let shell = Shell::new();
    let astray = r#"{"op":"write","fork":"A","leaves":{"nullifiers":["0x777"]}}"#;
    let close = r#"{"op":"close","fork":"a"}"#;
    shell.write("s", format!("{SCRIPT}{astray}\n{COMMIT}\n{close}\n").repeat(2));
    let tip = || shell.script("--data d", &[json!({"op": "tip"})]).remove(0);
    assert_eq!(outcomes(&shell, "run --data d s", &[]).0, 1);
    assert_eq!(tip()["block"], 0);

    let refused = r#"{"op":"fork","name":"A","block":9}"#;
    shell.write("s", format!("{SCRIPT}{refused}\n{astray}\n{COMMIT}"));
    assert_eq!(outcomes(&shell, "run --data d s", &[]).0, 0);
    assert_eq!(tip()["block"], 1);
}

#[test]
fn a_change_that_is_both_astray_and_unreadable_holds_all_back() {
    let shell = Shell::new();
    for astray in [
        r#"{"op":"insert","fork":"nullifiers","tree":"a","leaves":["0x7"],"witness":"sequential"}"#,
        r#"{"op":"write","fork":"A","leaves":{"nullifiers":[777]}}"#,
        r#"{"op":"rewind","fork":"a"}"#,
        r#"{"op":"finalize","fork":"a"}"#,
        r#"{"op":"publish","fork":"a","leaves":{"nullifiers":["0x777"]}}"#,
    ] {
        shell.write("s", format!("{SCRIPT}{astray}\n{COMMIT}"));
        assert_eq!(outcomes(&shell, "run --data d s", &[]).0, 1, "{astray}");
        assert_eq!(shell.script("--data d", &[json!({"op": "tip"})])[0]["block"], 0);
    }
}

#[test]
fn an_unreadable_fork_holds_back_only_a_fork_of_its_name() {
    let shell = Shell::new();
    for (name, code) in [("a", 1), ("b", 0)] {
        let fork = json!({"op": "fork", "name": name, "block": -1});
        shell.write("s", format!("{SCRIPT}{fork}\n{COMMIT}"));
        assert_eq!(outcomes(&shell, "run --data d s", &[]).0, code, "{name}");
    }
}

#[test]
fn a_commit_takes_roots_with_their_sizes_as_a_script_prints_them() {
    let shell = Shell::new();
    let run = |notes: &[&str], last| {
        let write = json!({"op": "write", "fork": "a", "leaves": {"notes": notes}});
        shell.script("--data d", &[json!({"op": "fork", "name": "a"}), write, last]).remove(2)
    };
    let voted_for = run(&["0x1"], json!({"op": "roots", "fork": "a"}))["trees"].take();
    let commit = json!({"op": "commit", "fork": "a", "roots": voted_for});
    let padded = run(&["0x1", "0x0"], commit.clone());
    assert!(padded["message"].as_str().unwrap().contains("size of tree 0"), "{padded}");
    assert_eq!(run(&["0x1"], commit)["block"], 1);
}

#[test]
fn nothing_is_published_behind_a_refused_change() {
    let shell = Shell::with_cluster("--voters 1");
    let publish = r#"{"op":"publish","fork":"a"}"#;
    shell.write("s", format!("{SCRIPT}{publish}\n{DOUBLE_SPEND}\n{publish}"));
    for (option, exit, last) in [("", 1, "invalid_argument"), ("--keep-going", 0, "ok")] {
        let (code, answers) = outcomes(&shell, &format!("run {CLUSTER} {option} s"), &[]);
        assert_eq!(answers[answers.len() - 3..], ["ok", "duplicate_key", last]);
        assert_eq!(code, exit);
    }
}

#[test]
fn keep_going_commits_behind_a_refused_change() {
    let shell = Shell::with_cluster("--voters 1");
    shell.write("s", format!("{SCRIPT}{DOUBLE_SPEND}\n{COMMIT}"));
    for target in ["--data d", CLUSTER] {
        let cases =
            [("--keep-going", "", 0), ("", "1", 0), ("", "0", 1), ("", "", 1), ("", "no!", 2)];
        for (option, value, code) in cases {
            let line = format!("run {target} {option} s");
            assert_eq!(outcomes(&shell, &line, &[("FORKWOOD_KEEP_GOING", value)]).0, code);
        }
        assert_eq!(shell.script(target, &[json!({"op": "tip"})])[0]["block"], 2);
    }
}

#[test]
fn with_a_cluster_in_the_environment_a_temporary_state_must_be_asked_for() {
    let shell = Shell::with_cluster("--voters 1");
    shell.write("s", SCRIPT);
    let exported = [("FORKWOOD_CLUSTER", "c/client.toml")];
    for line in ["run s", "bench missing.toml"] {
        assert_eq!(outcomes(&shell, line, &exported), (2, vec![]), "{line}");
    }
    assert_eq!(outcomes(&shell, "bench --temporary missing.toml", &exported).0, 1);
    for target in ["--temporary", "--data d", CLUSTER] {
        let line = format!("run {target} s");
        assert_eq!(outcomes(&shell, &line, &exported), (0, vec!["ok".into(); 3]), "{line}");
    }
}
