//! Calls between a client and a server in this process.

use std::borrow::Cow;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use bytes::Bytes;
use lakeshared_net::{
    Connection, NetError, NodeCredentials, Service, bind_listener, serve_connections,
};
use lakeshared_rpc::{Client, Responder, serve_calls};
use serde::{Deserialize, Serialize};

const SERVICE: Service = Service {
    name: "test",
    min_version: 1,
    version: 1,
};
const CREDENTIALS: NodeCredentials = NodeCredentials {
    secret: Cow::Borrowed("secret"),
    alternate_secret: None,
    log_id: Some(1),
};
const TIMEOUT: Duration = Duration::from_secs(60);

#[derive(Serialize, Deserialize)]
enum Request {
    Repeat { payload: Bytes, count: usize },
    Sleep(Duration),
    WaitForCancellation,
}

/// Counts the responses of a server. Each running handler and each held value owns a reference.
type ResponseCount = Arc<AtomicUsize>;

fn handle_request(request: Request, responder: &Responder, response_count: &AtomicUsize) {
    match request {
        Request::Repeat { payload, count } => {
            for _ in (0..count).take_while(|_| responder.send_response(&payload).is_ok()) {
                response_count.fetch_add(1, Ordering::Relaxed);
            }
        }
        Request::Sleep(duration) => {
            std::thread::sleep(duration);
            responder.send_response(&()).unwrap();
        }
        Request::WaitForCancellation => {
            while !responder.is_cancelled.load(Ordering::Relaxed) {
                std::thread::sleep(Duration::from_millis(1));
            }
        }
    }
}

/// The address 127.0.0.2 requires TLS.
async fn connect_client(
    silence_timeout: Duration,
    serve: impl Fn(Connection) -> Result<(), NetError> + Send + Sync + 'static,
) -> Client {
    let listener = bind_listener("127.0.0.2:0").unwrap();
    let address = listener.local_addr().unwrap().to_string();
    std::thread::spawn(move || serve_connections(listener, SERVICE, &CREDENTIALS, serve));
    let connection = Connection::connect(&address, SERVICE, &CREDENTIALS, TIMEOUT).unwrap();
    Client::start(connection, silence_timeout).await.unwrap()
}

async fn start_server(silence_timeout: Duration) -> (Client, ResponseCount) {
    let response_count = ResponseCount::default();
    let weak_count = Arc::downgrade(&response_count);
    let handle = move |request, responder: &Responder| {
        (weak_count.upgrade()).inspect(|count| handle_request(request, responder, count))
    };
    let serve = move |connection| {
        tokio::runtime::Runtime::new()?.block_on(serve_calls(connection, handle.clone()))
    };
    (connect_client(silence_timeout, serve).await, response_count)
}

async fn wait_for_call_count(response_count: &ResponseCount, expected_count: usize) {
    let poll = async {
        while Arc::strong_count(response_count) - 1 != expected_count {
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
    };
    tokio::time::timeout(TIMEOUT, poll).await.unwrap();
}

async fn check_repetition(client: Client, byte_count: usize) {
    let payload = Bytes::from_iter((0..byte_count).map(|index| (index % 251 + byte_count) as u8));
    let request = Request::Repeat {
        payload: payload.clone(),
        count: 3,
    };
    let mut call = client.start_call(&request).await.unwrap();
    for _ in 0..3 {
        assert!(call.receive_response::<Bytes>().await.unwrap() == payload);
    }
}

#[tokio::test]
async fn unread_calls_buffer_little_and_block_no_other_call() {
    let (client, response_count) = start_server(TIMEOUT).await;
    let request = Request::Repeat {
        payload: vec![0; 256 << 10].into(),
        count: usize::MAX,
    };
    let mut unread_calls = Vec::new();
    for _ in 0..50 {
        unread_calls.push(client.start_call(&request).await.unwrap());
    }
    let checks = (0..24).map(|shift| check_repetition(client.clone(), (1 << shift) - 1));
    tokio::task::JoinSet::from_iter(checks).join_all().await;
    assert!(response_count.load(Ordering::Relaxed) <= 24 * 3 + 50 * 4);
    drop(unread_calls);
    wait_for_call_count(&response_count, 0).await;
}

#[tokio::test]
async fn dropping_a_call_cancels_its_handler_and_frees_its_value() {
    let (client, response_count) = start_server(TIMEOUT).await;
    let mut finished_call = client
        .start_call(&Request::Sleep(Duration::ZERO))
        .await
        .unwrap();
    finished_call.receive_response::<()>().await.unwrap();
    for _ in 0..2000 {
        client
            .start_call(&Request::WaitForCancellation)
            .await
            .unwrap();
    }
    wait_for_call_count(&response_count, 1).await;
    drop(finished_call);
    wait_for_call_count(&response_count, 0).await;
}

#[tokio::test]
async fn malformed_request_fails_only_its_call() {
    let (client, _response_count) = start_server(TIMEOUT).await;
    let send_request = async {
        client
            .start_call(&99_u8)
            .await?
            .receive_response::<()>()
            .await
    };
    assert!(send_request.await.is_err());
    check_repetition(client, 10).await;
}

#[tokio::test]
async fn timeout_applies_to_a_silent_server_and_not_to_a_slow_handler() {
    let timeout = Duration::from_secs(1);
    let (client, _response_count) = start_server(timeout).await;
    let mut slow_call = client
        .start_call(&Request::Sleep(timeout * 2))
        .await
        .unwrap();
    let ignore_connection = |_connection| {
        std::thread::sleep(TIMEOUT);
        Ok(())
    };
    let silent_client = connect_client(timeout, ignore_connection).await;
    let result = silent_client
        .start_call(&Request::WaitForCancellation)
        .await;
    assert!(matches!(result, Err(NetError::Timeout)) && silent_client.is_closed());
    slow_call.receive_response::<()>().await.unwrap();
}
