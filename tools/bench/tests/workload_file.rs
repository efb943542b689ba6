//! Workload files and `--set` give the settings that they say, or an error that names the key.

use forkwood_bench::{KeyShape, Span, Workload};

fn set(assignment: &str) -> anyhow::Result<Workload> {
    let mut workload = Workload::default();
    workload.set(assignment)?;
    workload.validate()?;
    Ok(workload)
}

#[test]
fn an_empty_file_is_the_default_and_every_setting_survives_a_round_trip() {
    assert_eq!(toml::from_str::<Workload>("").unwrap(), Workload::default());
    let changed = set("txs_per_block=[10, 20]").unwrap();
    assert_eq!(toml::from_str::<Workload>(&changed.to_toml()).unwrap(), changed);
}

#[test]
fn values_may_be_bare_words_whole_numbers_or_ranges() {
    assert_eq!(set("key_shape=clustered").unwrap().key_shape, KeyShape::Clustered);
    assert_eq!(set("key_shape = \"ascending\"").unwrap().key_shape, KeyShape::Ascending);
    assert_eq!(set("divergent_share=1").unwrap().divergent_share, 1.0);
    assert_eq!(set("diverge_at=0").unwrap().diverge_at, Span::Exactly(0.0));
    assert_eq!(set("hold_ms=[0,50]").unwrap().hold_ms, Span::Between([0, 50]));
}

#[test]
fn a_mistake_names_its_key() {
    for assignment in [
        "validator=3",
        "slots=0",
        "slots=-1",
        "builders=0",
        "hold_share=1.5",
        "hold_share=nan",
        "revert_share=1",
        "hold_ms=[5,1]",
        "hold_ms=[1,2,3]",
        "txs_per_write=[]",
        "txs_per_write=[0]",
        "read_mix=[0,0,0,0]",
        "pace=fast",
        "txs_per_block=1000000000000",
    ] {
        let error = format!("{:#}", set(assignment).expect_err(assignment));
        assert!(error.contains(assignment.split('=').next().unwrap()), "{assignment}: {error}");
    }
}

#[test]
fn a_file_with_a_fifth_weight_is_refused() {
    let error = toml::from_str::<Workload>("read_mix = [4, 3, 2, 1, 9]").unwrap_err().to_string();
    assert!(error.contains("line 1") && error.contains("too many entries"), "{error}");
}
