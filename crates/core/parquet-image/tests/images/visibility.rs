//! Visibility from tuple headers and transaction state.

use lakeshared_parquet_image::{ImageError, encode_image};
use lakeshared_pgformat::tuple::infomask::*;
use lakeshared_types::{Page, Xid};

use crate::generator::*;

const NONE: Xid = Xid::INVALID;

fn build_single_tuple_page(xmin: Xid, xmax: Xid, infomask: u16) -> Page {
    build_page(&[(
        1,
        build_tuple(&[], build_header(xmin, xmax, infomask), &vec![]),
    )])
}

#[test]
fn header_bits_and_statuses_decide_visibility() {
    let visible = Some((NONE, NONE));
    let cases = [
        (COMMITTED, NONE, XMAX_INVALID, visible),
        (ABORTED, NONE, XMAX_INVALID, None),
        (RUNNING, NONE, XMAX_INVALID, Some((RUNNING, NONE))),
        (RUNNING, RUNNING, 0, Some((RUNNING, RUNNING))),
        // Frozen and hinted XIDs can be older than the commit log.
        (UNKNOWN, NONE, XMIN_FROZEN, visible),
        (Xid::FROZEN, NONE, 0, visible),
        (UNKNOWN, NONE, XMIN_COMMITTED, visible),
        (UNKNOWN, UNKNOWN, XMIN_INVALID, None),
        (COMMITTED, UNKNOWN, XMAX_INVALID, visible),
        (COMMITTED, UNKNOWN, XMAX_COMMITTED, None),
        // A failed speculative insertion.
        (NONE, COMMITTED, 0, None),
        (COMMITTED, COMMITTED, 0, None),
        (COMMITTED, ABORTED, 0, visible),
        (COMMITTED, RUNNING, 0, Some((NONE, RUNNING))),
        (
            COMMITTED,
            COMMITTED,
            XMAX_LOCK_ONLY | XMAX_KEY_SHARE_LOCK,
            visible,
        ),
        (
            COMMITTED,
            COMMITTED,
            XMAX_EXCLUSIVE_LOCK | XMAX_COMMITTED,
            visible,
        ),
        (COMMITTED, UNKNOWN, XMAX_IS_MULTI | XMAX_LOCK_ONLY, visible),
        (COMMITTED, NONE, XMAX_IS_MULTI, visible),
        (
            COMMITTED,
            COMMITTED,
            XMAX_IS_MULTI | XMAX_EXCLUSIVE_LOCK,
            None,
        ),
        (COMMITTED, ABORTED, XMAX_IS_MULTI, visible),
        (COMMITTED, RUNNING, XMAX_IS_MULTI, Some((NONE, RUNNING))),
    ];
    for case @ (xmin, xmax, infomask, expected) in cases {
        let page = build_single_tuple_page(xmin, xmax, infomask);
        let (image, reader) = encode_and_open(&build_descriptor(vec![]), &[page]);
        let row = reader.unwrap().read_rows().unwrap().pop();
        let actual = row.map(|row| (row.pending_inserter, row.pending_deleter));
        assert_eq!(actual, expected, "{case:?}");
        let is_pending = expected.is_some() && expected != visible;
        assert_eq!(
            image.pending_xids,
            Vec::from_iter(is_pending.then_some(RUNNING))
        );
    }
}

#[test]
fn unknown_transaction_fails_the_encoding() {
    let (descriptor, pages) = (
        build_descriptor(vec![]),
        [build_single_tuple_page(UNKNOWN, NONE, 0)],
    );
    let result = encode_image(&build_source(&descriptor, &pages), &ModuloResolver);
    assert!(matches!(
        result,
        Err(ImageError::UnknownTransaction(UNKNOWN))
    ));
}
