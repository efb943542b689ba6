//! A gather gives the file's bytes whether they are cached or not, and nothing past its end.

use forkwood_disk::{Disk, File, Gather, PAGE_BYTES, Prefetch, longest_stall};
use std::task::{Context, Waker};
use std::time::{Duration, Instant};
use std::{ops::Range, pin::pin};
use tempfile::TempDir;

/// A file that is not in the page cache, and its content.
fn cold_file(disk: &Disk, bytes: usize) -> (TempDir, File, Vec<u8>) {
    // Not in the system's temporary directory, which may be in memory.
    let dir = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let content: Vec<u8> = (0..bytes).map(|at| (at % 251) as u8).collect();
    let file = disk.create(&dir.path().join("file")).unwrap();
    write_cold(&file, &content, 0);
    (dir, file, content)
}

fn write_cold(file: &File, bytes: &[u8], offset: usize) {
    file.write_at(bytes, offset as u64).and_then(|()| file.sync()).unwrap();
    file.drop_cached_pages();
}

fn start_of(page: usize) -> Range<usize> {
    page * PAGE_BYTES..page * PAGE_BYTES + 9
}

/// A new mapping asks the kernel anew.
fn is_cached(file: &File, page: usize) -> bool {
    Prefetch::new().want_if_warm(&file.map().unwrap(), start_of(page))
}

fn wanting(file: &File, ranges: &[Range<usize>]) -> Gather {
    let (mut gather, map) = (Gather::default(), file.map_growing(None).unwrap());
    ranges.iter().for_each(|range| gather.want_mapped(file, &map, range.clone()));
    gather
}

/// Returns whether the kernel refused no direct read. It does while the disk's queue is full, and
/// the page is then read into the page cache.
async fn assert_reads(file: &File, content: &[u8], ranges: &[Range<usize>]) -> bool {
    let mut gather = wanting(file, ranges);
    gather.wait().await.unwrap();
    assert_eq!(gather.get(file, 0..4), None);
    for range in ranges.iter().rev() {
        assert_eq!(gather.get(file, range.clone()), content.get(range.clone()), "{range:?}");
    }
    !gather.has_fallen_back()
}

#[tokio::test]
async fn cached_and_cold_ranges_are_read_in_any_mixture() {
    // Through the page cache, and past it with room for few of the pages and for all.
    for recent_bytes in [0, 256 << 10, 8 << 20] {
        let disk = Disk::default();
        disk.bypass_page_cache(recent_bytes);
        let (_dir, file, content) = cold_file(&disk, 300 * PAGE_BYTES + 100);
        file.read_at(&mut [0; 100], 50 * PAGE_BYTES as u64).unwrap();

        let near = |at: usize| [at..at + 408, at - 900..at - 864, at + 3000..at + 3036];
        let mut ranges: Vec<_> = (1..100).flat_map(|n| near(n * 11_939)).collect();
        let end = content.len();
        ranges.push(end - 200..end);
        wanting(&file, &ranges[..30]).read_ahead();
        for _cold_then_cached in 0..2 {
            assert_reads(&file, &content, &ranges[..12]).await;
            assert_reads(&file, &content, &ranges).await;
            assert_reads(&file, &content, &[100..200, end - 10..end + 10]).await;
        }
    }
}

#[tokio::test]
async fn a_page_that_was_read_directly_is_kept_until_it_is_written() {
    let disk = Disk::default();
    let may_be_direct = disk.bypass_page_cache(8 << 20);
    let (_dir, file, mut content) = cold_file(&disk, 8 * PAGE_BYTES);
    let ranges = [100..200, 2 * PAGE_BYTES - 50..2 * PAGE_BYTES + 50];
    let is_direct = assert_reads(&file, &content, &ranges).await && may_be_direct;
    assert!(!is_direct || !(0..3).any(|page| is_cached(&file, page)));

    content[2 * PAGE_BYTES..][..10].fill(0xff);
    write_cold(&file, &[0xff; 10], 2 * PAGE_BYTES);
    assert_reads(&file, &content, &ranges).await;

    // A write by another handle shows only once the kept pages are gone.
    write_cold(&Disk::default().open(file.path()).unwrap(), &[0xff; 10], 100);
    if is_direct {
        assert_reads(&file, &content, &ranges).await;
    }
    disk.bypass_page_cache(0);
    content[100..110].fill(0xff);
    assert_reads(&file, &content, &ranges).await;
}

#[tokio::test]
async fn one_batch_of_direct_reads_in_32_reaches_the_page_cache() {
    let disk = Disk::default();
    if !disk.bypass_page_cache(8 << 20) {
        return;
    }
    let (_dir, file, content) = cold_file(&disk, 520 * PAGE_BYTES);
    // Too far apart for the kernel to read ahead from one that was refused.
    let (pages, last) = ((16..=512).step_by(16), 512);
    let mut read_directly = Vec::new();
    for page in pages {
        if assert_reads(&file, &content, &[start_of(page)]).await && page < last {
            read_directly.push(page);
        }
    }
    let began = Instant::now();
    while !is_cached(&file, last) {
        assert!(began.elapsed() < Duration::from_secs(60), "the page cache learns nothing");
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
    assert_eq!(read_directly.into_iter().find(|page| is_cached(&file, *page)), None);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn more_direct_reads_than_the_queue_holds_all_end() {
    let disk = Disk::default();
    disk.bypass_page_cache(1 << 20);
    let (_dir, file, content) = cold_file(&disk, 8000 * PAGE_BYTES);
    let shared = std::sync::Arc::new((file, content));
    let reader = |first: usize| {
        let shared = shared.clone();
        let pages = (first..8000).step_by(3);
        let ranges: Vec<_> =
            pages.map(|page| page * PAGE_BYTES + 8..page * PAGE_BYTES + 99).collect();
        async move { assert_reads(&shared.0, &shared.1, &ranges).await }
    };
    (0..6).map(reader).collect::<tokio::task::JoinSet<_>>().join_all().await;
}

#[tokio::test]
async fn a_request_that_waits_for_a_core_after_its_direct_reads_is_no_stall() {
    let disk = Disk::default();
    disk.bypass_page_cache(8 << 20);
    let (_dir, file, _) = cold_file(&disk, 400 * PAGE_BYTES);
    let pages = (0..400).step_by(2).map(|page| page * PAGE_BYTES..page * PAGE_BYTES + 9);
    let mut gather = wanting(&file, &Vec::from_iter(pages));
    let mut never_polled_again = pin!(gather.wait());
    let _ = never_polled_again.as_mut().poll(&mut Context::from_waker(Waker::noop()));

    // The other tests' reads count too, until those end.
    let began = Instant::now();
    while began.elapsed() < Duration::from_millis(10) || longest_stall() > Duration::ZERO {
        assert!(began.elapsed() < Duration::from_secs(60), "the reads seem to hang");
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
}
