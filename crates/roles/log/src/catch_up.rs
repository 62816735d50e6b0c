//! Fetches the entries that the writer no longer has in memory.

use std::time::Duration;

use lakeshared_consensus::LogStorage;

use crate::node::{Node, NodeError};
use crate::peers::PeerReader;

const RETRY_DELAY: Duration = Duration::from_millis(100);

pub(crate) fn run_catch_up(node: &Node) -> ! {
    loop {
        let mut acceptor = node.acceptor.lock();
        let gap_detected = &node.gap_detected;
        gap_detected.wait_while(&mut acceptor, |acceptor| !acceptor.needs_catch_up());
        drop(acceptor);
        match copy_from_peers(node) {
            Ok(true) => continue,
            Ok(false) => {}
            Err(error) => node.report_error(error),
        }
        std::thread::sleep(RETRY_DELAY);
    }
}

/// Returns whether the node has caught up. It copies through the announced LSN, not only to the
/// start of the writer's buffer, because that start keeps moving.
fn copy_from_peers(node: &Node) -> Result<bool, NodeError> {
    let mut peers = PeerReader::new(node);
    loop {
        let mut acceptor = node.acceptor.lock();
        // While the disk is full this fails, so unwritten entries do not accumulate.
        acceptor.get_storage_mut().sync()?;
        let end_lsn = acceptor.get_storage().get_end_lsn();
        if !acceptor.needs_catch_up() && end_lsn >= acceptor.get_announcement().visible_lsn {
            tracing::info!(%end_lsn, "caught up from peers");
            return Ok(true);
        }
        let history = acceptor.get_storage().get_history().clone();
        drop(acceptor);

        let Some(excerpt) = peers.fetch_excerpt(end_lsn, &history) else {
            return Ok(false);
        };
        let covered_lsn = *node.covered_lsn.lock();
        let mut acceptor = node.acceptor.lock();
        let result = acceptor.accept_excerpt(excerpt, covered_lsn);
        node.publish_progress(&acceptor, false);
        result?;
        if acceptor.get_storage().get_end_lsn() == end_lsn {
            return Ok(false);
        }
    }
}
