//! Old backups and embedded stores are read, and no file of another user's is changed.

use super::*;
use crate::restoring_holders::{found_and_serve, init, restore};
use crate::support::give_up_roots_access;
use std::fs::Permissions;
use std::os::unix::fs::{MetadataExt, PermissionsExt, chown};

#[test]
fn an_embedded_store_with_a_chain_index() {
    for release in RELEASES {
        let shell = unpack(release, "embedded");
        shell.ok("verify --data embedded");
        assert_released_answers(release, &shell, "--data embedded", ..);
        shell.ok("verify --data embedded");
    }
}

#[test]
fn trees_of_the_least_and_the_greatest_height() {
    let shell = unpack_file(FORMAT_1, "extremes.tar.xz", &[]);
    shell.ok("verify --data data");
    shell.ok("upgrade --data data");
    let released: Value = serde_json::from_str(&shell.read("roots.json")).unwrap();
    assert_eq!(shell.script("--data data", &[json!({"op": "roots", "block": 5})]), [released]);
    // Its own genesis is older than `aztec_padding`, and has it.
    let padded = json!({"op": "write", "fork": "f", "leaves": {"indexed_set_52": ["0x0"]}});
    let answers = shell.script("--data data", &[json!({"op": "fork", "name": "f"}), padded]);
    assert_eq!(answers[1], json!({}));
    shell.ok("verify --data data");
}

#[test]
fn a_backup_is_verified_restored_and_read() {
    for release in RELEASES {
        let shell = unpack(release, "backup");
        let before = Moment::capture(&shell.path("backup")).unwrap();
        shell.ok("export --data backup --to leaves");
        shell.ok("verify --data backup");
        shell.ok("restore --from backup --data restored");
        assert_released_answers(release, &shell, "--data restored", ..first_change(release));
        assert_released_answers(release, &shell, "--data backup", ..first_change(release));
        assert!(Moment::capture(&shell.path("backup")).unwrap() == before);
    }
}

#[test]
fn a_backup_is_restored_onto_holders() {
    for release in RELEASES {
        let shell = unpack(release, "backup");
        init(&shell, "new", 1, 2, "--copies 1 --extent-level 12");
        (1..=3).for_each(|id| drop(shell.ok(&restore("backup", "new", id))));
        let _servers = found_and_serve(&shell, "new", 1..=3);
        let new = "--cluster new/client.toml";
        assert_released_answers(release, &shell, new, ..first_change(release));
    }
}

#[test]
fn a_backup_of_format_1_that_has_lost_a_part_does_not_verify() {
    // Without its config and its chain's index, this is a backup with half of its parts.
    let shell = unpack(FORMAT_1, "spread/node-4");
    std::fs::rename(shell.path("spread/node-4/data"), shell.path("spread/node-4/b")).unwrap();
    std::fs::remove_dir_all(shell.path("spread/node-4/b/chain-index")).unwrap();
    for command in ["verify", "upgrade", "verify"] {
        shell.fails(&format!("{command} --data spread/node-4/b"), &["part-1 is missing"]);
    }
}

#[test]
fn a_released_holder_verifies_by_its_config_unless_it_has_lost_a_part() {
    for release in WITH_PARTS {
        let shell = unpack(release, "spread/node-4");
        let config = "spread/node-4/other.toml";
        std::fs::rename(shell.path("spread/node-4/server.toml"), shell.path(config)).unwrap();
        shell.ok(&format!("verify --config {config}"));
        std::fs::remove_dir_all(shell.path("spread/node-4/data/base/part-4")).unwrap();
        shell.fails(&format!("verify --config {config}"), &["part-4 is missing"]);
        // Earlier releases kept no record of a holder's parts.
        let words = if release == WITH_TIES { "part-4" } else { "--config" };
        shell.fails("verify --data spread/node-4/data", &["is missing", words]);
    }
}

#[test]
fn a_write_protected_backup_is_verified_restored_and_read() {
    give_up_roots_access();
    for release in RELEASES {
        let shell = unpack(release, "backup");
        let chmod = |mode| {
            let changed =
                Command::new("chmod").args(["-R", mode]).arg(shell.path("backup")).status();
            assert!(changed.unwrap().success());
        };
        // As at the root of a volume.
        let lost_and_found = shell.path("backup/lost+found");
        std::fs::create_dir(&lost_and_found).unwrap();
        chmod("a-w");
        std::fs::set_permissions(lost_and_found, Permissions::from_mode(0o000)).unwrap();
        shell.ok("verify --data backup");
        shell.ok("export --data backup --to leaves");
        shell.ok("restore --from backup --data restored");
        assert_released_answers(release, &shell, "--data backup", ..first_change(release));
        chmod("u+rwX");
    }
}

#[test]
fn another_users_data_is_not_upgraded_into_files_that_they_could_not_read() {
    let shell = unpack(RELEASES[0], "embedded");
    // Only root can give a file away, or write in another user's store.
    if chown(shell.path("embedded/chain"), Some(54321), None).is_ok() {
        let before = Moment::capture(&shell.path("embedded")).unwrap();
        shell.fails("upgrade --data embedded", &["user 54321"]);
        let lines = [json!({"op": "fork", "name": "f"}), json!({"op": "commit", "fork": "f"})];
        assert!(shell.script("--data embedded", &lines)[1]["error"].is_string());
        assert!(Moment::capture(&shell.path("embedded")).unwrap() == before);
        chown(shell.path("embedded/chain"), Some(0), None).unwrap();
    }
    assert!(shell.ok("upgrade --data embedded").contains("is upgraded"));
}

#[test]
fn reading_another_users_stopped_server_leaves_no_file_that_they_could_not_read() {
    let (shell, data) = (unpack(FORMAT_2, "log-ahead"), "log-ahead/node-1/data");
    // Only root can give a file away, or write in another user's store.
    if chown(shell.path(data).join("chain"), Some(54321), None).is_ok() {
        let before = Moment::capture(&shell.path(data)).unwrap();
        shell.ok(&format!("export --data {data} --to leaves"));
        shell.fails("found --config log-ahead/node-1/server.toml", &["user 54321"]);
        shell.fails(
            "serve --config log-ahead/node-1/server.toml --stop-with-stdin",
            &["user 54321"],
        );
        assert!(
            shell.script(&format!("--data {data}"), &[json!({"op": "tip"})])[0]["error"].is_null()
        );
        assert!(Moment::capture(&shell.path(data)).unwrap() == before);
    }
}

#[test]
fn an_upgraded_config_keeps_its_owner() {
    let (shell, config) = (unpack(FORMAT_1, "spread"), "spread/node-1/server.toml");
    let _only_root_may = chown(shell.path(config), Some(54321), None);
    let owner = || shell.path(config).metadata().unwrap().uid();
    let before = owner();
    assert!(shell.ok(&format!("upgrade --config {config}")).contains("Replaced"));
    assert_eq!(owner(), before);
}
