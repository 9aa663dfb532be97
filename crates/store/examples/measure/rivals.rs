//! Two codecs that must be decoded from the start of a block, on the same entries and keys as the store's:
//! byte-wise deltas, as in RDF-3X, and the same under zstd.

use std::time::Instant;

use hexad_model::{Id, Order};
use hexad_store::{Matches, ShardStore};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::Result;
use crate::read::for_each_row;

type Row = [u64; 3];

fn put(out: &mut Vec<u8>, mut value: u64) {
    while value >= 0x80 {
        out.push(value as u8 | 0x80);
        value >>= 7;
    }
    out.push(value as u8);
}

#[inline]
fn get(bytes: &[u8], at: &mut usize) -> u64 {
    let (mut value, mut shift) = (0, 0);
    loop {
        let byte = bytes[*at];
        *at += 1;
        value |= u64::from(byte & 0x7f) << shift;
        if byte < 0x80 {
            return value;
        }
        shift += 7;
    }
}

/// The first column that changes and its gap, then the later columns whole. Tags go to the low bits, and the
/// bias of inline numbers is folded away, so that whole ids are short.
fn encode(rows: &[Row]) -> Vec<u8> {
    let whole = |id: u64| (if id >> 63 == 1 { id ^ 1 << 59 } else { id }).rotate_left(4);
    let (mut out, mut previous) = (Vec::new(), [0; 3]);
    for row in rows {
        let column = (0..3).find(|c| row[*c] != previous[*c]).unwrap_or(2);
        let gap = row[column] - previous[column];
        if gap < 1 << 59 {
            put(&mut out, gap << 2 | column as u64);
        } else {
            put(&mut out, (column as u64) << 2 | 3);
            put(&mut out, whole(row[column]));
        }
        row[column + 1..].iter().for_each(|id| put(&mut out, whole(*id)));
        previous = *row;
    }
    out
}

#[inline]
fn step(bytes: &[u8], at: &mut usize, row: &mut Row) {
    let head = get(bytes, at);
    let mut column = (head & 3) as usize;
    if column == 3 {
        column = (head >> 2) as usize;
    } else {
        row[column] += head >> 2;
        column += 1;
    }
    for id in &mut row[column..] {
        let folded = get(bytes, at).rotate_right(4);
        *id = if folded >> 63 == 1 { folded ^ 1 << 59 } else { folded };
    }
}

pub fn compare(store: &ShardStore) -> Result<()> {
    let snapshot = store.snapshot(store.applied())?;
    let mut sizes = [[0; 2]; 2];
    for order in Order::ALL {
        let mut rows = Vec::new();
        for_each_row(&snapshot, order, |row| rows.push(row.map(|id| id.0)))?;
        let mut random = StdRng::seed_from_u64(1);
        let mut draw = || {
            let mut keys: Vec<_> = (0..10_000)
                .map(|_| rows[random.random_range(0..rows.len())])
                .map(|[a, b, _]| [a, b, 0])
                .collect();
            keys.sort_unstable();
            keys.dedup();
            keys
        };
        let calls: Vec<Vec<Row>> = (0..20).map(|_| draw()).collect();
        let report = |name: String, start: Instant, found: usize| {
            let keys = calls.iter().map(Vec::len).sum::<usize>() as u128;
            println!("PSO {name:<20} {:>6} ns a key, {found} rows", start.elapsed().as_nanos() / keys);
        };
        if order == Order::Pso {
            let (start, mut found, mut matches) = (Instant::now(), 0, Matches::default());
            for keys in &calls {
                let mut scan =
                    snapshot.scan(order, 2, keys.iter().map(|key| key.map(Id)).collect::<Vec<_>>());
                while scan.next(&mut matches, 4096)? {
                    found += matches.len();
                }
            }
            report("store".into(), start, found);
        }
        for (size, entries) in sizes.iter_mut().zip([128, 1024]) {
            let lasts: Vec<Row> = rows.chunks(entries).map(|block| block[block.len() - 1]).collect();
            for is_compressed in [false, true] {
                let pack = |rows| {
                    if is_compressed { zstd::bulk::compress(&encode(rows), 1) } else { Ok(encode(rows)) }
                };
                let blocks = rows.chunks(entries).map(pack).collect::<std::io::Result<Vec<_>>>()?;
                size[usize::from(is_compressed)] +=
                    blocks.iter().map(|block| block.len() + 40).sum::<usize>();
                if order != Order::Pso {
                    continue;
                }
                let mut zstd = zstd::bulk::Decompressor::new()?;
                let (start, mut found, mut plain) = (Instant::now(), Vec::new(), Vec::with_capacity(1 << 16));
                let mut total = 0;
                for keys in &calls {
                    let (mut block, mut at, mut row) = (usize::MAX, 0, [0; 3]);
                    for key in keys {
                        let mut wanted = lasts.partition_point(|last| last < key);
                        loop {
                            if wanted != block {
                                (block, at, row) = (wanted, 0, [0; 3]);
                                if is_compressed {
                                    zstd.decompress_to_buffer(&blocks[block], &mut plain)?;
                                }
                            }
                            let bytes = if is_compressed { &plain } else { &blocks[block] };
                            while row[..2] <= key[..2] {
                                found.extend((row[..2] == key[..2]).then_some(row[2]));
                                if at == bytes.len() {
                                    break;
                                }
                                step(bytes, &mut at, &mut row);
                            }
                            if row[..2] > key[..2] || block + 1 == blocks.len() {
                                break;
                            }
                            wanted += 1;
                        }
                    }
                    total += found.drain(..).count();
                }
                report(format!("{entries}, zstd {is_compressed}"), start, total);
            }
        }
    }
    let per_triple = |bytes: usize| bytes as f64 / store.stats().entries as f64;
    println!("six orderings, B a triple: store {:.2}", per_triple(store.stats().index_bytes as usize));
    println!("[128, 1024] x [plain, zstd]: {:.2?}", sizes.map(|size| size.map(per_triple)));
    Ok(())
}
