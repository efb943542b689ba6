//! The empty item is padding only where its writer can have meant that. Elsewhere it is refused.

use crate::support::{CLUSTER, Shell};
use forkwood_client::{Client, ClientConfig, ExecutorView};
use forkwood_trees::{Answer, Code, Field, Item, Op, Result, TreeId, WitnessKind, Write};
use serde_json::{Value, json};

const SET: TreeId = TreeId(0);
const MAP: TreeId = TreeId(1);

/// With `own.toml`, and `padded.toml`, which differs only in asking for padding.
fn shell_with_geneses() -> Shell {
    let tree = |name, kind| {
        format!("[[trees]]\nname = '{name}'\nkind = '{kind}'\nheight = 32\nprefill = 2\n")
    };
    let trees =
        tree("set", "indexed_set") + &tree("map", "indexed_map") + &tree("log", "append_only");
    let shell = Shell::new();
    shell.write("own.toml", format!("name = 'own'\n{trees}"));
    shell.write("padded.toml", format!("name = 'own'\naztec_padding = true\n{trees}"));
    shell
}

/// Every way to give an indexed tree the empty item has this error, or none.
#[track_caller]
fn assert_padding_gives(shell: &Shell, target: &str, error: Value) {
    let write = |leaves| json!({"op": "write", "fork": "f", "leaves": leaves});
    let mut lines = vec![json!({"op": "fork", "name": "f"})];
    lines.push(write(json!({"map": [["0x0", "0x5"], ["0x1", "0x0"]], "log": ["0x0"]})));
    for (tree, item) in [("set", json!("0x0")), ("map", json!(["0x0", "0x0"]))] {
        lines.push(write(json!({tree: [item]})));
        let mut insert = json!({"op": "insert", "fork": "f", "tree": tree, "leaves": [item], "witness": "sequential"});
        lines.push(insert.clone());
        (insert["witness"], insert["subtree_height"]) = (json!("batch"), json!(0));
        lines.push(insert);
    }
    let answers = shell.script(target, &lines);
    assert_eq!(answers[1], json!({}));
    for (line, answer) in lines.iter().zip(answers).skip(2) {
        assert_eq!(answer["error"], error, "{line}");
    }
}

#[test]
fn a_state_takes_padding_only_if_its_genesis_asked_and_its_export_keeps_that() {
    let shell = shell_with_geneses();
    for (name, error) in [("own", json!("invalid_argument")), ("padded", Value::Null)] {
        assert_padding_gives(
            &shell,
            &format!("--data {name} --genesis {name}.toml"),
            error.clone(),
        );
        shell.ok(&format!("export --data {name} --to {name}-leaves"));
        shell.ok(&format!("import --from {name}-leaves --data {name}-again"));
        assert_padding_gives(&shell, &format!("--data {name}-again"), error);
    }
    shell.fails("run --data own --genesis padded.toml", &["padding"]);
    // As with the file of a state that an earlier release has made.
    assert_padding_gives(&shell, "--data padded --genesis own.toml", Value::Null);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_view_and_a_verifying_view_refuse_alike() {
    for (genesis, list_refusal) in [("own", Some(Code::InvalidArgument)), ("padded", None)] {
        let shell = shell_with_geneses();
        shell.ok(&format!("cluster up --dir c --voters 1 --genesis {genesis}.toml"));
        assert_padding_gives(&shell, CLUSTER, list_refusal.map(|_| "invalid_argument").into());
        let config = ClientConfig::load(shell.path("c/client.toml")).unwrap();
        let client = Client::connect(&config).await.unwrap();
        let (zero, five) = (Field::ZERO, Field::from(5));
        let builder = ExecutorView::open(&client, None).await.unwrap();
        builder.get(MAP, zero).await.and(builder.put(MAP, zero, five)).unwrap();
        let (base, keys) = (builder.base().clone(), builder.publish_keys());
        let trees = builder.publish().await.unwrap();
        let verifying = ExecutorView::open_verifying(&client, base, trees, &keys).await.unwrap();
        for view in [ExecutorView::open(&client, None).await.unwrap(), verifying] {
            view.put(MAP, zero, five).unwrap();
            assert_eq!(view.put(MAP, zero, zero).unwrap_err().code, Code::InvalidArgument);
            assert_eq!(view.insert(SET, zero).err().map(|it| it.code), list_refusal);
            let (items, witness) = (vec![Item::EMPTY], WitnessKind::Sequential);
            let write = Write::default().with(MAP, [Item::EMPTY]);
            for op in [write.into(), Op::Insert { tree: MAP, items, witness }] {
                let answer = view.submit(vec![op]).await.remove(0);
                assert_eq!(answer.err().map(|it| it.code), Some(Code::InvalidArgument));
            }
            assert_eq!(view.get(MAP, zero).await, Ok(Some(five)));
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_map_takes_the_empty_item_only_while_slot_zero_is_zero_or_its_caller_pads() {
    let shell = shell_with_geneses();
    shell.ok("cluster up --dir c --voters 1 --genesis padded.toml");
    let config = ClientConfig::load(shell.path("c/client.toml")).unwrap();
    let client = Client::connect(&config).await.unwrap();
    let five = Item { key: Field::ZERO, value: Field::from(5) };
    let write = |items: &[Item]| Op::from(Write::default().with(MAP, items.to_vec()));
    let insert = |witness| Op::Insert { tree: MAP, items: vec![Item::EMPTY], witness };
    let padded = [
        write(&[Item::EMPTY]),
        insert(WitnessKind::Sequential),
        insert(WitnessKind::Batch { subtree_height: 0 }),
    ];
    let taken = |answers: Vec<Result<Answer>>| {
        Vec::from_iter(answers.into_iter().map(|it| it.map_err(|error| error.code).err()))
    };
    let refused = Some(Code::InvalidArgument);

    let fork = client.fork(None).await.unwrap();
    assert_eq!(taken(fork.submit(padded.to_vec()).await), [None; 3]);
    let in_two_lists = Write::default().with(MAP, [five]).with(MAP, [Item::EMPTY]);
    let ops = vec![write(&[five, Item::EMPTY]), in_two_lists.into(), write(&[Item::EMPTY, five])];
    assert_eq!(taken(fork.submit(ops).await), [refused, refused, None]);
    assert_eq!(taken(fork.submit(padded.to_vec()).await), [refused; 3]);
    fork.commit(vec![]).await.unwrap();

    // Enough slots for a match, which would not show the item.
    let slots = (100..1100).map(|key| Item { key: Field::from(key), value: Field::from(key) });
    let slots = Vec::from_iter(slots);
    let builder = client.fork(None).await.unwrap();
    assert_eq!(taken(builder.submit(vec![write(&slots), Op::Publish]).await), [None; 2]);
    let with_padding = Write::default().with(MAP, [slots, vec![Item::EMPTY]].concat());
    let fork = ExecutorView::open(&client, None).await.unwrap();
    fork.load(&<_>::default()).await;
    let ops = vec![with_padding.into(), insert(WitnessKind::UncheckedBatch { subtree_height: 0 })];
    assert_eq!(taken(fork.submit(ops).await), [refused, None]);
}
