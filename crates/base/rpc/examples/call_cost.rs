//! Compares a call with a request on a plain connection, for responses of the sizes of page reads.

use std::borrow::Cow;
use std::error::Error;
use std::time::{Duration, Instant};

use bytes::Bytes;
use lakeshared_net::{
    Connection, NetError, NodeCredentials, Service, bind_listener, serve_connections,
};
use lakeshared_rpc::{Client, Responder, serve_calls};
use nix::time::ClockId;

const SERVICE: Service = Service {
    name: "pages",
    min_version: 1,
    version: 1,
};
const CREDENTIALS: NodeCredentials = NodeCredentials {
    secret: Cow::Borrowed("benchmark"),
    alternate_secret: None,
    log_id: Some(1),
};
const TIMEOUT: Duration = Duration::from_secs(60);
const REQUEST_COUNT: u32 = 5000;
static PAGES: [u8; 32 * 8192] = [7; _];

fn connect_to_server(
    serve: impl Fn(Connection) -> Result<(), NetError> + Send + Sync + 'static,
) -> Result<Connection, NetError> {
    let listener = bind_listener("127.0.0.1:0")?;
    let address = listener.local_addr()?.to_string();
    std::thread::spawn(move || serve_connections(listener, SERVICE, &CREDENTIALS, serve));
    Connection::connect(&address, SERVICE, &CREDENTIALS, TIMEOUT)
}

/// The CPU time is that of both ends.
fn print_costs(
    name: &str,
    mut fetch_bytes: impl FnMut(usize) -> Result<Bytes, NetError>,
) -> Result<(), Box<dyn Error>> {
    let read_cpu_time = || ClockId::CLOCK_PROCESS_CPUTIME_ID.now().map(Duration::from);
    for byte_count in [8192, PAGES.len()] {
        let (start_time, start_cpu_time) = (Instant::now(), read_cpu_time()?);
        (0..REQUEST_COUNT).try_for_each(|_| fetch_bytes(byte_count).map(drop))?;
        let [wall_time, cpu_time] = [start_time.elapsed(), read_cpu_time()? - start_cpu_time]
            .map(|time| time / REQUEST_COUNT);
        println!("{name:<5} {byte_count:>6} bytes: {wall_time:>8.1?}, CPU time {cpu_time:>8.1?}");
    }
    Ok(())
}

fn main() -> Result<(), Box<dyn Error>> {
    let build_response = |byte_count: usize| Bytes::from_static(&PAGES[..byte_count]);
    let mut connection = connect_to_server(move |mut connection| {
        loop {
            let byte_count = connection.receiver.receive()?;
            connection.sender.send(&build_response(byte_count))?;
        }
    })?;
    let call_connection = connect_to_server(move |connection| {
        let handle_call = move |byte_count, responder: &Responder| {
            responder.send_response(&build_response(byte_count))
        };
        build_runtime()?.block_on(serve_calls(connection, handle_call))
    })?;
    let runtime = build_runtime()?;
    let client = runtime.block_on(Client::start(call_connection, TIMEOUT))?;
    for _ in 0..3 {
        print_costs("plain", |byte_count| {
            connection.sender.send(&byte_count)?;
            connection.receiver.receive()
        })?;
        print_costs("call", |byte_count| {
            runtime.block_on(async {
                client
                    .start_call(&byte_count)
                    .await?
                    .receive_response()
                    .await
            })
        })?;
    }
    Ok(())
}

fn build_runtime() -> std::io::Result<tokio::runtime::Runtime> {
    tokio::runtime::Builder::new_current_thread()
        .enable_all()
        .build()
}
