package dev.hawser.cli;

import static dev.hawser.cli.Ran.hawser;
import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.Hawser;
import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.wire.ToGateway;
import dev.hawser.kernel.wire.ToProcess;
import dev.hawser.launch.ClusterPlan;
import dev.hawser.launch.TrialSecurity;
import dev.hawser.net.channel.Addresses;
import dev.hawser.testkit.TestCluster;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.math.BigDecimal;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(180)
class HttpTest {
    record Container(String number, Instant arrived, BigDecimal tons) {}

    @Test
    void pythonUsesASecuredCluster() throws Exception {
        try (var cluster = TestCluster.start(ClusterPlan.servers(3).groups(2).secured())) {
            TrialSecurity security = cluster.folder().security().orElseThrow();
            hawser(
                            "index",
                            "create",
                            "--unique",
                            "numbers",
                            "yard/t*",
                            "slots",
                            "number",
                            "-c",
                            cluster.addresses(),
                            "--trust",
                            security.authority(),
                            "--token-file",
                            security.adminTokenFile())
                    .succeeded();
            var command = new ProcessBuilder("python3", "src/test/python/over_http.py").redirectErrorStream(true);
            command.environment().put("PYTHONPATH", "../client/python");
            command.environment().put("GATEWAYS", cluster.addresses());
            command.environment().put("AUTHORITY", security.authority().toString());
            command.environment().put("WRITER", security.token("ann", Duration.ofHours(1), "write:*"));
            command.environment().put("READER", security.token("bob", Duration.ofHours(1), "read:yard/*"));
            command.environment().put("NARROW", security.token("cy", Duration.ofHours(1), "admin:gate/*"));
            command.environment().put("EXPIRED", security.token("ann", Duration.ofHours(-1), "write:*"));
            command.environment().put("REVOKED", security.token("dee", Duration.ofHours(1), "write:*"));
            hawser(
                            "revoke",
                            "--subject",
                            "dee",
                            "--issued-before",
                            "now",
                            "-c",
                            cluster.addresses(),
                            "--trust",
                            security.authority(),
                            "--token-file",
                            security.adminTokenFile())
                    .succeeded();
            Process python = command.start();
            String output = new String(python.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
            assertThat(python.waitFor()).as(output).isZero();

            Hawser planner = cluster.connect();
            assertThat(planner.open("yard/types").map("slots", Container.class).values(planner.snapshot()))
                    .containsExactly(
                            new Container("Ø & ;+1", Instant.parse("2027-01-08T13:05:00Z"), new BigDecimal("12.50")));
            assertThat(planner.open("yard/collections")
                            .list("stops", Integer.class)
                            .values(planner.snapshot()))
                    .containsExactly(2, 1);
        }
    }

    @Test
    void withoutSecurityPagesOfOtherSitesAreKeptOut() throws IOException {
        try (var cluster = TestCluster.start(ClusterPlan.servers(1))) {
            String list = "GET /v1/shares HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\n\r\n";
            String create =
                    "POST /v1/shares HTTP/1.1\r\nContent-Length: 16\r\nHost: localhost\r\n\r\n{\"share\":\"yard\"}";
            assertThat(send(cluster, list.replace("localhost", "rebound.example")))
                    .startsWith("HTTP/1.1 403");
            assertThat(send(cluster, create.replace("Host:", "Origin: https://other.example\r\nHost:")))
                    .startsWith("HTTP/1.1 403");
            String image = list.replace("/v1/shares", "/v1/feed?consumer=billing&pattern=*&start=never");
            for (String sign : List.of("Sec-Fetch-Site: cross-site", "User-Agent: Mozilla/5.0 (KHTML, like Gecko)")) {
                assertThat(send(cluster, image.replace("Host:", sign + "\r\nHost:")))
                        .startsWith("HTTP/1.1 403");
            }
            assertThat(send(cluster, list.replace("Host:", "Sec-Fetch-Site: none\r\nHost:")))
                    .startsWith("HTTP/1.1 200");
            assertThat(send(cluster, list)).endsWith("{\"shares\":[]}\n");
            assertThat(send(cluster, create + list)).startsWith("HTTP/1.1 201").endsWith("{\"shares\":[\"yard\"]}\n");
        }
    }

    /** See journal/bugs/a-browsers-watch-ends-for-good-in-an-outage.md. */
    @Test
    void anEventSourceIsToldOfAnOutageInAStreamThatItWillBeginAgain() throws IOException {
        try (var cluster = TestCluster.start(ClusterPlan.servers(3))) {
            cluster.crashServer(2);
            cluster.crashServer(3);
            try (var browser = new Socket()) {
                browser.connect(Addresses.resolve(cluster.address(1)));
                browser.getOutputStream()
                        .write(
                                "GET /v1/watch?pattern=* HTTP/1.1\r\nAccept: text/event-stream\r\nConnection: close\r\n\r\n"
                                        .getBytes(StandardCharsets.UTF_8));

                assertThat(new String(browser.getInputStream().readAllBytes(), StandardCharsets.UTF_8))
                        .startsWith("HTTP/1.1 200")
                        .contains("text/event-stream", "event: error");
            }
        }
    }

    @Test
    void noOtherRequestIsToldOfAnOutageWithTheStatus200() throws IOException {
        try (var cluster = TestCluster.start(ClusterPlan.servers(3))) {
            cluster.crashServer(2);
            cluster.crashServer(3);
            try (var caller = new Socket()) {
                caller.connect(Addresses.resolve(cluster.address(1)));
                String create = "POST /v1/shares HTTP/1.1\r\nAccept: text/event-stream\r\nContent-Length: 16\r\n"
                        + "Connection: close\r\n\r\n{\"share\":\"yard\"}";
                caller.getOutputStream().write(create.getBytes(StandardCharsets.UTF_8));

                assertThat(new String(caller.getInputStream().readAllBytes(), StandardCharsets.UTF_8))
                        .startsWith("HTTP/1.1 50");
            }
        }
    }

    @Test
    void aDeleteThatHasGivenUpSparesAShareThatHasBeenCreatedSince() throws IOException {
        try (var cluster = TestCluster.start(ClusterPlan.servers(1));
                var deleter = new Socket()) {
            String create =
                    "POST /v1/shares HTTP/1.1\r\nContent-Length: 16\r\nConnection: close\r\n\r\n{\"share\":\"yard\"}";
            assertThat(send(cluster, create)).startsWith("HTTP/1.1 201");
            deleter.connect(Addresses.resolve(cluster.addresses()));
            deleter.getOutputStream().write("HWC1".getBytes(StandardCharsets.UTF_8));
            exchange(deleter, new ToGateway.Hello(ToGateway.VERSION, 0, "", 0, List.of()));
            var delete = new ToGateway.Delete(1, 1, "");
            var ticket = (ToProcess.Ticket) exchange(deleter, delete);

            assertThat(send(cluster, create)).startsWith("HTTP/1.1 200");
            exchange(deleter, new ToGateway.Confirm(ticket.ticket(), delete));

            assertThat(cluster.connect().list("")).containsExactly("yard");
        }
    }

    private static ToProcess exchange(Socket socket, ToGateway message) throws IOException {
        var out = new DataOutputStream(socket.getOutputStream());
        out.writeInt(message.encode().length);
        out.write(message.encode());
        var in = new DataInputStream(socket.getInputStream());
        while (true) {
            for (var packet = new ByteReader(in.readNBytes(in.readInt())); packet.hasMore(); ) {
                ToProcess reply = ToProcess.read(packet);
                if (reply instanceof ToProcess.Welcome
                        || reply instanceof ToProcess.Ticket
                        || reply instanceof ToProcess.Done) {
                    return reply;
                }
            }
        }
    }

    private static String send(TestCluster cluster, String requests) throws IOException {
        int port = Integer.parseInt(cluster.addresses().replaceFirst(".*:", ""));
        try (var socket = new Socket(InetAddress.getLoopbackAddress(), port)) {
            socket.getOutputStream().write(requests.getBytes(StandardCharsets.UTF_8));
            return new String(socket.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
        }
    }
}
