//! Compares the connection time, round-trip time and throughput with and without TLS.

use std::borrow::Cow;
use std::time::{Duration, Instant};

use lakeshared_net::{
    Connection, NetError, NodeCredentials, Service, bind_listener, serve_connections,
};
use serde_bytes::ByteBuf;

const SERVICE: Service = Service {
    name: "sink",
    min_version: 1,
    version: 1,
};
const CREDENTIALS: NodeCredentials = NodeCredentials {
    secret: Cow::Borrowed("benchmark"),
    alternate_secret: None,
    log_id: Some(1),
};

fn start_server(host: &str) -> std::io::Result<String> {
    let listener = bind_listener(&format!("{host}:0"))?;
    let address = listener.local_addr()?.to_string();
    std::thread::spawn(move || {
        serve_connections(listener, SERVICE, &CREDENTIALS, |mut connection| {
            loop {
                connection.receiver.receive::<ByteBuf>()?;
                connection.sender.send(&())?;
            }
        })
    });
    Ok(address)
}

fn measure_mean_time(
    count: u32,
    mut run: impl FnMut() -> Result<(), NetError>,
) -> Result<Duration, NetError> {
    let start_time = Instant::now();
    (0..count).try_for_each(|_| run())?;
    Ok(start_time.elapsed() / count)
}

fn main() -> Result<(), NetError> {
    let servers = [
        ("plaintext", start_server("127.0.0.1")?),
        ("TLS", start_server("127.0.0.2")?),
    ];
    for (name, address) in servers.iter().cycle().take(6) {
        let connect =
            || Connection::connect(address, SERVICE, &CREDENTIALS, Duration::from_secs(10));
        let connect_time = measure_mean_time(200, || connect().map(drop))?;
        print!("{name:<9} connect {connect_time:>8.1?}");
        let mut connection = connect()?;
        for (byte_count, count) in [(256, 20_000), (8192, 20_000), (1 << 20, 300)] {
            let message = ByteBuf::from(vec![7; byte_count]);
            let round_trip_time = measure_mean_time(count, || {
                connection.sender.send(&message)?;
                connection.receiver.receive()
            })?;
            print!(", {byte_count} bytes {round_trip_time:>8.1?}");
        }
        println!();
    }
    Ok(())
}
