//! Connections with and without TLS.

use std::borrow::Cow;
use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};
use std::sync::mpsc;
use std::time::Duration;

use lakeshared_net::{
    Connection, Connector, NetError, NodeCredentials, Service, bind_listener, serve_connections,
};

const PLAINTEXT_HOST: &str = "127.0.0.1";
const TLS_HOST: &str = "127.0.0.2";
const CREDENTIALS: NodeCredentials = NodeCredentials {
    secret: Cow::Borrowed("right"),
    alternate_secret: None,
    log_id: Some(1),
};
const WRONG_SECRET: NodeCredentials = NodeCredentials {
    secret: Cow::Borrowed("wrong"),
    alternate_secret: None,
    log_id: Some(1),
};
const TIMEOUT: Duration = Duration::from_secs(60);
const ECHO: Service = Service {
    name: "echo",
    min_version: 1,
    version: 1,
};

fn listen_on(host: &str) -> (TcpListener, String) {
    let listener = bind_listener(&format!("{host}:0")).unwrap();
    let address = listener.local_addr().unwrap().to_string();
    (listener, address)
}

fn start_echo_server(host: &str) -> String {
    let (listener, address) = listen_on(host);
    std::thread::spawn(move || {
        serve_connections(listener, ECHO, &CREDENTIALS, |mut connection| {
            loop {
                let message: String = connection.receiver.receive()?;
                connection.sender.send(&message)?;
            }
        })
    });
    address
}

/// Forwards one connection to `target`, and reports what the client sends.
fn start_proxy(host: &str, target: &str) -> (String, mpsc::Receiver<Vec<u8>>) {
    let (listener, address) = listen_on(host);
    let mut server = TcpStream::connect(target).unwrap();
    let (sender, chunks) = mpsc::channel();
    std::thread::spawn(move || {
        let mut client = listener.accept().unwrap().0;
        let mut responses = (server.try_clone().unwrap(), client.try_clone().unwrap());
        std::thread::spawn(move || {
            let _ = std::io::copy(&mut responses.0, &mut responses.1);
            responses.1.shutdown(std::net::Shutdown::Both)
        });
        let mut buffer = [0; 4096];
        while let Ok(byte_count @ 1..) = client.read(&mut buffer) {
            let _ = sender.send(buffer[..byte_count].to_vec());
            let _ = server.write_all(&buffer[..byte_count]);
        }
    });
    (address, chunks)
}

fn build_messages() -> Vec<String> {
    let build_message = |index: usize| index.to_string().repeat(1 << (index % 21));
    (0..63).map(build_message).collect()
}

#[test]
fn server_requires_matching_secret_and_version() {
    for host in [PLAINTEXT_HOST, TLS_HOST] {
        let address = start_echo_server(host);
        let get_error = |service, credentials: &NodeCredentials| {
            let result = Connection::connect(&address, service, credentials, TIMEOUT);
            result.err().unwrap().to_string()
        };
        assert!(get_error(ECHO, &WRONG_SECRET).contains("different cluster_secret"));
        let newer_service = Service {
            min_version: 2,
            version: 2,
            ..ECHO
        };
        assert!(get_error(newer_service, &CREDENTIALS).contains("echo version 1"));
    }
}

#[test]
fn client_falls_back_to_its_alternate_secret() {
    let credentials = &NodeCredentials {
        alternate_secret: Some(CREDENTIALS.secret),
        ..WRONG_SECRET
    };
    for address in [PLAINTEXT_HOST, TLS_HOST].map(start_echo_server) {
        Connection::connect(&address, ECHO, credentials, TIMEOUT).unwrap();
        let mut connector =
            lakeshared_net::Connector::start(&address, ECHO, credentials, TIMEOUT).unwrap();
        while connector.poll_connection().unwrap().is_none() {
            std::thread::yield_now();
        }
    }
}

#[test]
fn both_ends_use_the_highest_common_version() {
    let build_service = |(min_version, version)| Service {
        min_version,
        version,
        ..ECHO
    };
    let (listener, address) = listen_on(PLAINTEXT_HOST);
    std::thread::spawn(move || {
        let service = build_service((3, 5));
        serve_connections(listener, service, &CREDENTIALS, |mut connection| {
            let version = connection.get_protocol_version();
            connection.sender.send(&version)
        })
    });
    let connect =
        |range| Connection::connect(&address, build_service(range), &CREDENTIALS, TIMEOUT);
    for (range, expected_version) in [((1, 3), 3), ((4, 4), 4), ((2, 9), 5), ((5, 6), 5)] {
        let mut connection = connect(range).unwrap();
        assert_eq!(connection.get_protocol_version(), expected_version);
        let server_version: u32 = connection.receiver.receive().unwrap();
        assert_eq!(server_version, expected_version);
    }
    for (range, expected_message) in [((1, 2), "echo version 3"), ((6, 7), "echo version 5")] {
        let message = connect(range).err().unwrap().to_string();
        assert!(message.ends_with(expected_message), "{message}");
    }
}

#[test]
fn halves_work_concurrently_on_two_threads() {
    for host in [PLAINTEXT_HOST, TLS_HOST] {
        let Connection {
            mut sender,
            mut receiver,
            ..
        } = Connection::connect(&start_echo_server(host), ECHO, &CREDENTIALS, TIMEOUT).unwrap();
        std::thread::spawn(move || {
            for message in build_messages() {
                sender.send(&message).unwrap();
            }
        });
        for expected_message in build_messages() {
            assert!(receiver.receive::<String>().unwrap() == expected_message);
        }
    }
}

#[test]
fn nonblocking_connection_delivers_more_than_the_socket_buffers() {
    for host in [PLAINTEXT_HOST, TLS_HOST] {
        let address = start_echo_server(host);
        let mut connection = Connection::connect(&address, ECHO, &CREDENTIALS, TIMEOUT).unwrap();
        connection.set_nonblocking().unwrap();
        let messages = build_messages();
        for message in &messages {
            connection.sender.enqueue(message).unwrap();
        }
        let mut echoes = Vec::new();
        while echoes.len() < messages.len() {
            let is_flushed = connection.sender.try_flush().unwrap();
            assert_eq!(is_flushed, connection.sender.get_unsent_byte_count() == 0);
            echoes.extend(connection.receiver.try_receive::<String>().unwrap());
        }
        assert!(echoes == messages);
    }
}

#[test]
fn payload_is_readable_on_the_wire_only_on_loopback() {
    for (host, is_readable) in [(PLAINTEXT_HOST, true), (TLS_HOST, false)] {
        let (address, chunks) = start_proxy(host, &start_echo_server(host));
        let mut connection = Connection::connect(&address, ECHO, &CREDENTIALS, TIMEOUT).unwrap();
        connection.sender.send(&"loan balance").unwrap();
        connection.receiver.receive::<String>().unwrap();
        let traffic: Vec<u8> = chunks.try_iter().flatten().collect();
        let text = String::from_utf8_lossy(&traffic);
        assert_eq!(text.contains("loan balance"), is_readable);
    }
}

#[test]
fn server_refuses_plaintext_off_loopback() {
    let (address, _chunks) = start_proxy(PLAINTEXT_HOST, &start_echo_server(TLS_HOST));
    let result = Connection::connect(&address, ECHO, &CREDENTIALS, TIMEOUT);
    assert!(matches!(result, Err(NetError::Closed | NetError::Io(_))));
}

#[test]
fn handshake_with_a_silent_server_times_out() {
    for host in [PLAINTEXT_HOST, TLS_HOST] {
        let (_listener, address) = listen_on(host);
        let result = Connection::connect(&address, ECHO, &CREDENTIALS, Duration::from_millis(200));
        assert!(matches!(result, Err(NetError::Timeout)));
    }
}

#[test]
fn server_that_reads_ahead_of_a_preamble_loses_no_handshake_bytes() {
    for host in [PLAINTEXT_HOST, TLS_HOST] {
        let (listener, address) = listen_on(host);
        std::thread::spawn(move || {
            let mut stream = listener.accept().unwrap().0;
            std::thread::sleep(Duration::from_millis(100));
            assert_eq!(stream.read(&mut [0; 4096]).unwrap(), 1);
            Connection::accept(stream, ECHO, &CREDENTIALS)
        });
        Connection::connect_with_preamble(&address, &[7], ECHO, &CREDENTIALS, TIMEOUT).unwrap();
    }
}

fn connect_without_blocking(
    address: &str,
    credentials: &NodeCredentials,
) -> Result<Connection, NetError> {
    let mut connector = Connector::start(address, ECHO, credentials, TIMEOUT)?;
    loop {
        match connector.poll_connection()? {
            Some(connection) => return Ok(connection),
            None => std::thread::yield_now(),
        }
    }
}

#[test]
fn connector_authenticates_and_reports_failures() {
    for host in [PLAINTEXT_HOST, TLS_HOST] {
        let address = start_echo_server(host);
        let mut connection = connect_without_blocking(&address, &CREDENTIALS).unwrap();
        let message = "x".repeat(4096);
        connection.sender.send(&message).unwrap();
        let response = connection.receiver.receive_within::<String>(TIMEOUT);
        assert_eq!(response.unwrap(), message);
        let result = connect_without_blocking(&address, &WRONG_SECRET);
        assert!(matches!(result, Err(NetError::WrongSecret)));
    }
}

#[test]
fn connector_returns_while_the_server_is_silent() {
    let (_listener, address) = listen_on(TLS_HOST);
    let mut connector = Connector::start(&address, ECHO, &CREDENTIALS, TIMEOUT).unwrap();
    assert!(matches!(connector.poll_connection(), Ok(None)));

    let timeout = Duration::from_millis(1);
    let mut connector = Connector::start(&address, ECHO, &CREDENTIALS, timeout).unwrap();
    std::thread::sleep(timeout);
    assert!(matches!(
        connector.poll_connection(),
        Err(NetError::Timeout)
    ));
}

#[test]
fn both_ends_refuse_another_log_id() {
    for (log_id, is_accepted) in [(Some(1), true), (None, true), (Some(2), false)] {
        let listener = bind_listener("127.0.0.1:0").unwrap();
        let address = listener.local_addr().unwrap().to_string();
        let accept = move || Connection::accept(listener.accept().unwrap().0, ECHO, &CREDENTIALS);
        let server = std::thread::spawn(accept);
        let credentials = NodeCredentials {
            log_id,
            ..CREDENTIALS
        };
        let client_result = Connection::connect(&address, ECHO, &credentials, TIMEOUT);
        for result in [client_result, server.join().unwrap()] {
            assert_eq!(result.is_ok(), is_accepted);
            assert!(
                result
                    .err()
                    .is_none_or(|error| error.to_string().contains("another cluster"))
            );
        }
    }
}

#[test]
fn server_closes_the_connection_of_a_failed_host() {
    let listener = bind_listener("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap().to_string();
    let accept = move || Connection::accept(listener.accept().unwrap().0, ECHO, &CREDENTIALS);
    let server = std::thread::spawn(accept);
    let client = Connection::connect(&address, ECHO, &CREDENTIALS, TIMEOUT).unwrap();
    let drop_all_packets = socket2::SockFilter::new((libc::BPF_RET | libc::BPF_K) as u16, 0, 0, 0);
    (socket2::SockRef::from(&client).attach_filter(&[drop_all_packets])).unwrap();
    let mut receiver = server.join().unwrap().unwrap().receiver;
    let result = receiver.poll_message::<()>(Duration::from_secs(60));
    assert!(result.is_err(), "the connection is still open");
}
