//! The client against scripted storage nodes.

use std::borrow::Cow;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::time::Duration;

use lakeshared_config::{ClusterConfig, NodeConfig, ObjectStoreConfig, Placement, Role, Secret};
use lakeshared_net::{Connection, NetError, NodeCredentials, bind_listener, serve_connections};
use lakeshared_storage_client::{
    ClientError, ProgressMonitor, ReadPosition, Request, RequestFrame, Response, ResponseFrame,
    STORAGE_SERVICE, ShardProgress, StorageClient, StorageError,
};
use lakeshared_types::{Fork, Lsn, PAGE_SIZE, PageId, RelationId, ShardId};

const CREDENTIALS: NodeCredentials = NodeCredentials {
    secret: Cow::Borrowed("secret"),
    alternate_secret: None,
    log_id: Some(1),
};

enum Behavior {
    Answer,
    Ignore,
    Disconnect,
    Fail(StorageError),
    Report(ShardProgress),
    /// Has no page cached, and counts its downloads.
    Download(&'static AtomicUsize),
}

/// Fills each page with the low byte of its block number.
fn build_pages(request: &Request) -> Response {
    let &Request::Pages {
        first_page,
        page_count,
        position,
    } = request
    else {
        panic!("unexpected request {request:?}");
    };
    let blocks = first_page.block..first_page.block + page_count;
    Response::Pages {
        lsn: position.min_lsn,
        data: blocks.flat_map(|block| [block as u8; PAGE_SIZE]).collect(),
    }
}

fn start_node(get_behavior: impl Fn() -> Behavior + Send + Sync + 'static) -> String {
    let listener = bind_listener("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap().to_string();
    let handle_connection = move |mut connection: Connection| loop {
        let RequestFrame {
            id,
            request,
            may_download,
            ..
        } = connection.receiver.receive()?;
        let result = match get_behavior() {
            Behavior::Answer => Ok(build_pages(&request)),
            Behavior::Download(_) if !may_download => Err(StorageError::NotCached),
            Behavior::Download(download_count) => {
                download_count.fetch_add(1, Ordering::SeqCst);
                std::thread::sleep(Duration::from_millis(100));
                Ok(build_pages(&request))
            }
            Behavior::Ignore => continue,
            Behavior::Disconnect => return Err(NetError::Closed),
            Behavior::Fail(error) => Err(error),
            Behavior::Report(progress) => Ok(Response::Progress(vec![progress])),
        };
        connection.sender.send(&ResponseFrame { id, result })?;
    };
    std::thread::spawn(move || {
        serve_connections(listener, STORAGE_SERVICE, &CREDENTIALS, handle_connection)
    });
    address
}

fn create_client(addresses: &[String]) -> StorageClient {
    StorageClient::new(&build_config(addresses))
}

fn build_config(addresses: &[String]) -> ClusterConfig {
    let unused_store = ObjectStoreConfig {
        endpoint: String::new(),
        region: String::new(),
        bucket: String::new(),
        prefix: String::new(),
        access_key_id: String::new(),
        secret_access_key: Secret(String::new()),
        ..ObjectStoreConfig::default()
    };
    let mut config = ClusterConfig::new(Secret(CREDENTIALS.secret.into_owned()), unused_store);
    config.shard_map.blocks_per_stripe = 16;
    config.storage.hedge_delay = Duration::from_millis(20);
    for (index, address) in addresses.iter().enumerate() {
        config.nodes.push(NodeConfig {
            name: format!("storage-{index}"),
            role: Role::Storage,
            address: address.clone(),
            metrics_address: None,
            zone: None,
            reader_address: None,
        });
    }
    config
}

fn get_page_id(block: u32) -> PageId {
    let relation = RelationId {
        tablespace: 1663,
        database: 5,
        relfilenumber: 16384,
    };
    relation.with_fork(Fork::Main).with_block(block)
}

/// Reads blocks 10 to 69, which lie on every shard, and checks their contents.
fn read_pages(
    client: &mut StorageClient,
    check_interrupts: &mut dyn FnMut(),
) -> Result<(), ClientError> {
    let mut pages = vec![[0; PAGE_SIZE]; 60];
    let mut references: Vec<_> = pages.iter_mut().collect();
    let position = ReadPosition::exactly_at(Lsn(1));
    client.read_pages(get_page_id(10), &mut references, position, check_interrupts)?;
    for (block, page) in (10..).zip(&pages) {
        assert_eq!(page, &[block; PAGE_SIZE]);
    }
    Ok(())
}

#[test]
fn reads_succeed_while_one_follower_misbehaves() {
    let behaviors: [fn() -> Behavior; 4] = [
        || Behavior::Ignore,
        || Behavior::Disconnect,
        || Behavior::Fail(StorageError::NotReady("loading".to_owned())),
        || Behavior::Fail(StorageError::Failed("corrupt".to_owned())),
    ];
    for get_behavior in behaviors {
        let mut client =
            create_client(&[start_node(get_behavior), start_node(|| Behavior::Answer)]);
        for _ in 0..3 {
            read_pages(&mut client, &mut || {}).unwrap();
        }
    }
}

#[test]
fn requests_are_repeated_after_a_disconnection() {
    let request_count = AtomicUsize::new(0);
    let address = start_node(move || match request_count.fetch_add(1, Ordering::SeqCst) {
        2 | 4 => Behavior::Disconnect,
        _ => Behavior::Answer,
    });
    read_pages(&mut create_client(&[address]), &mut || {}).unwrap();
}

#[test]
fn errors_and_timeouts_are_reported() {
    let error = StorageError::Failed("corrupt".to_owned());
    let expected_error = error.clone();
    let mut client = create_client(&[start_node(move || Behavior::Fail(error.clone()))]);
    let result = read_pages(&mut client, &mut || {});
    assert!(matches!(result, Err(ClientError::Storage(error)) if error == expected_error));

    let mut client = create_client(&[start_node(|| Behavior::Ignore)]);
    client.set_timeout(Duration::from_millis(50));
    let result = read_pages(&mut client, &mut || {});
    assert!(matches!(result, Err(ClientError::Timeout { .. })));
}

/// Returns a node that refuses its first `refusal_count` requests with `error`.
fn start_recovering_node(error: StorageError, refusal_count: usize) -> String {
    let request_count = AtomicUsize::new(0);
    start_node(
        move || match request_count.fetch_add(1, Ordering::SeqCst) < refusal_count {
            true => Behavior::Fail(error.clone()),
            false => Behavior::Answer,
        },
    )
}

/// Reads one page of shard 0, whose preferred follower is the first node.
fn read_page(client: &mut StorageClient) -> Result<(), ClientError> {
    let request = Request::Pages {
        first_page: get_page_id(7),
        page_count: 1,
        position: ReadPosition::exactly_at(Lsn(1)),
    };
    let ticket = client.send_request(ShardId(0), request);
    assert_eq!(
        client.wait_for_pages(ticket, &mut || {})?[..],
        [7; PAGE_SIZE]
    );
    Ok(())
}

#[test]
fn backlog_fails_a_read_only_if_no_other_follower_can_become_ready() {
    let start_backlogged =
        |count| start_recovering_node(StorageError::Backlogged(ShardId(0)), count);
    let start_loading =
        |count| start_recovering_node(StorageError::NotReady("loading".into()), count);
    for addresses in [
        [start_backlogged(usize::MAX), start_loading(3)],
        [start_loading(3), start_backlogged(usize::MAX)],
        [start_backlogged(3), start_loading(usize::MAX)],
    ] {
        read_page(&mut create_client(&addresses)).unwrap();
    }
    for other_node in [
        start_backlogged(usize::MAX),
        start_node(|| Behavior::Disconnect),
    ] {
        let result = read_page(&mut create_client(&[
            start_backlogged(usize::MAX),
            other_node,
        ]));
        assert!(matches!(
            result,
            Err(ClientError::Storage(StorageError::Backlogged(_)))
        ));
    }
}

#[test]
fn reads_succeed_while_a_handshake_is_in_progress() {
    // Like a paused process, it completes TCP connections and sends nothing.
    let listener = bind_listener("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap().to_string();
    let mut client = create_client(&[address, start_node(|| Behavior::Answer)]);
    client.start_connections();
    let _stream = listener.accept().unwrap();
    for _ in 0..100 {
        read_page(&mut client).unwrap();
    }
}

#[test]
fn reads_return_to_the_preferred_follower_after_it_recovers() {
    static REQUEST_COUNT: AtomicUsize = AtomicUsize::new(0);
    let first_node = start_node(|| match REQUEST_COUNT.fetch_add(1, Ordering::SeqCst) {
        0 => Behavior::Disconnect,
        _ => Behavior::Answer,
    });
    let mut client = create_client(&[first_node, start_node(|| Behavior::Answer)]);
    while REQUEST_COUNT.load(Ordering::SeqCst) < 10 {
        read_page(&mut client).unwrap();
    }
}

#[test]
fn client_is_usable_after_an_interrupt_unwinds() {
    let is_ready = Arc::new(AtomicBool::new(false));
    let node_is_ready = is_ready.clone();
    let mut client = create_client(&[start_node(move || {
        while !node_is_ready.load(Ordering::SeqCst) {
            std::thread::sleep(Duration::from_millis(1));
        }
        Behavior::Answer
    })]);
    let position = ReadPosition::exactly_at(Lsn(1));
    let prefetch = client.send_page_request(get_page_id(200), 1, position);
    let interrupted_read = || read_pages(&mut client, &mut || panic!("query cancelled"));
    assert!(catch_unwind(AssertUnwindSafe(interrupted_read)).is_err());

    is_ready.store(true, Ordering::SeqCst);
    read_pages(&mut client, &mut || {}).unwrap();
    let page = client.wait_for_pages(prefetch, &mut || {}).unwrap();
    assert_eq!(page[..], [200; PAGE_SIZE]);
    let second_result = client.wait_for_pages(prefetch, &mut || {});
    assert!(matches!(second_result, Err(ClientError::UnknownTicket)));
}

#[test]
fn pending_requests_move_to_the_followers_of_a_new_placement() {
    let refuse = || Behavior::Fail(StorageError::NotReady("not a follower".to_owned()));
    let config = build_config(&[start_node(refuse)]);
    let mut placement = Placement::build_initial(&config);
    let new_node = NodeConfig {
        name: "replacement".to_owned(),
        address: start_node(|| Behavior::Answer),
        ..config.nodes[0].clone()
    };
    placement.begin_change(&[new_node], &config);
    config.set_placement(placement.clone());

    let mut client = StorageClient::new(&config);
    client.set_timeout(Duration::from_millis(100));
    let result = read_pages(&mut client, &mut || {});
    assert!(matches!(result, Err(ClientError::Timeout { .. })));

    placement.switch_followers();
    client.set_timeout(Duration::from_secs(120));
    read_pages(&mut client, &mut || config.set_placement(placement.clone())).unwrap();
}

#[test]
fn enqueued_requests_are_answered_with_or_without_a_flush() {
    let addresses = [
        start_node(|| Behavior::Disconnect),
        start_node(|| Behavior::Answer),
    ];
    let mut client = create_client(&addresses);
    for should_flush in [true, false] {
        let enqueue_block = |block| {
            let first_page = get_page_id(block);
            let request = Request::Pages {
                first_page,
                page_count: 1,
                position: ReadPosition::exactly_at(Lsn(1)),
            };
            client.enqueue_request(
                client.get_shard_layout().get_page_shard(first_page),
                request,
            )
        };
        let tickets: Vec<_> = (0..64).map(enqueue_block).collect();
        if should_flush {
            client.flush_requests();
        }
        for (block, ticket) in (0..).zip(tickets) {
            let page = client.wait_for_pages(ticket, &mut || {}).unwrap();
            assert_eq!(page[..], [block; PAGE_SIZE]);
        }
    }
}

#[test]
fn node_count_follows_the_placement() {
    let addresses: Vec<String> = (0..3).map(|_| start_node(|| Behavior::Answer)).collect();
    let (config, all_nodes) = (
        build_config(&addresses[..1]),
        build_config(&addresses).nodes,
    );
    let mut client = StorageClient::new(&config);
    read_pages(&mut client, &mut || {}).unwrap();
    assert_eq!(client.get_node_count(), 1);

    let mut placement = Placement::build_initial(&config);
    placement.begin_change(&all_nodes, &config);
    placement.switch_followers();
    config.set_placement(placement);
    while client.get_node_count() == 1 {
        read_pages(&mut client, &mut || {}).unwrap();
    }
    assert_eq!(client.get_node_count(), 3);
}

#[test]
fn progress_comes_from_the_most_advanced_follower_despite_a_silent_node() {
    let build_progress = |lsn, is_backlogged| ShardProgress {
        shard: ShardId(0),
        applied_lsn: Lsn(lsn),
        covered_lsn: Lsn(lsn / 2),
        manifest_sequence: 0,
        is_backlogged,
        has_failed_job: false,
    };
    let (stalled, current) = (build_progress(100, true), build_progress(900, false));
    let mut monitor = ProgressMonitor::new(&build_config(&[
        start_node(move || Behavior::Report(stalled)),
        start_node(|| Behavior::Ignore),
        start_node(move || Behavior::Report(current)),
    ]));
    while monitor.list_reports().count() < 2 {
        monitor.poll_nodes();
    }
    assert_eq!(Vec::from_iter(monitor.list_best_progress()), [current]);
}

#[test]
fn page_is_downloaded_once_and_only_if_no_follower_has_it() {
    static DOWNLOAD_COUNT: AtomicUsize = AtomicUsize::new(0);
    let start_cold_node = || start_node(|| Behavior::Download(&DOWNLOAD_COUNT));
    for (second_node, expected_count) in
        [(start_node(|| Behavior::Answer), 0), (start_cold_node(), 1)]
    {
        let mut config = build_config(&[start_cold_node(), second_node]);
        if expected_count == 0 {
            // A follower that is slow to connect is skipped.
            config.storage.hedge_delay = Duration::from_secs(60);
        }
        read_page(&mut StorageClient::new(&config)).unwrap();
        assert_eq!(DOWNLOAD_COUNT.load(Ordering::SeqCst), expected_count);
    }
}

#[test]
fn refusal_waits_for_a_follower_that_restarts() {
    let request_count = AtomicUsize::new(0);
    let restarting_node = start_node(move || match request_count.fetch_add(1, Ordering::SeqCst) {
        0..3 => Behavior::Disconnect,
        _ => Behavior::Answer,
    });
    let failing_node = start_node(|| Behavior::Fail(StorageError::Failed("corrupt".to_owned())));
    read_page(&mut create_client(&[failing_node, restarting_node])).unwrap();
}
