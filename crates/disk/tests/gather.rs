//! A gather gives the file's bytes whether they are cached or not, and nothing past its end.

use forkwood_disk::{Disk, Gather, PAGE_BYTES};
use std::ops::Range;

#[tokio::test]
async fn cached_and_cold_ranges_are_read_in_any_mixture() {
    // Not in the system's temporary directory, which may be in memory.
    let dir = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let content: Vec<u8> = (0..300 * PAGE_BYTES).map(|at| (at % 251) as u8).collect();
    let file = Disk::default().create(&dir.path().join("file")).unwrap();
    file.write_at(&content, 0).and_then(|()| file.sync()).unwrap();
    file.drop_cached_pages();
    file.read_at(&mut [0; 100], 50 * PAGE_BYTES as u64).unwrap();

    let near = |at: usize| [at..at + 408, at - 900..at - 864, at + 3000..at + 3036];
    let ranges: Vec<Range<usize>> = (1..100).flat_map(|n| near(n * 11_939)).collect();
    let past_the_end = content.len() - 10..content.len() + 10;
    for _cold_then_cached in 0..2 {
        let (mut gather, map) = (Gather::default(), file.map().unwrap());
        ranges
            .iter()
            .chain([&past_the_end])
            .for_each(|range| gather.want_mapped(&file, &map, range.clone()));
        gather.wait().await.unwrap();
        assert_eq!(gather.get(&file, 0..4), None);
        for range in ranges.iter().rev() {
            assert_eq!(gather.get(&file, range.clone()), Some(&content[range.clone()]));
        }
        assert_eq!(gather.get(&file, past_the_end.clone()), None);
    }
}
