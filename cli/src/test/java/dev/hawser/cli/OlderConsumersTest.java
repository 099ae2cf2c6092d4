package dev.hawser.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.Hawser;
import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.history.HistoryPage;
import dev.hawser.kernel.history.HistoryPosition;
import dev.hawser.kernel.history.HistoryRecord;
import dev.hawser.kernel.values.CollectionKey;
import dev.hawser.kernel.wire.ToGateway;
import dev.hawser.kernel.wire.ToProcess;
import dev.hawser.net.channel.Addresses;
import dev.hawser.testkit.TestCluster;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What a gateway sends to a reader of the history, by the reader's release. */
@Timeout(120)
class OlderConsumersTest {
    record Slot(String block, int row, int tier) {}

    /** A consumer of 0.5.0 would take the notes for its own types, and its backup needs them. Later clients hide them themselves. */
    @ParameterizedTest
    @CsvSource({"10, ORDINARY, slots", "10, OPERATOR, $imports $keys slots", "11, ORDINARY, $imports $keys slots"})
    void onlyAConsumerOf050IsSparedTheNotes(int version, ToGateway.Hello.Role role, String expected) throws Exception {
        try (var cluster = TestCluster.start(1);
                var socket = new Socket()) {
            Hawser hawser = cluster.connect();
            var yard = hawser.create("yard");
            hawser.run(tx -> {
                yard.map("slots", Slot.class, String.class).put(tx, new Slot("A", 1, 2), "MSKU1");
                yard.map("$imports", String.class).put(tx, "a file", "finished");
            });
            socket.connect(Addresses.resolve(cluster.address(1)));
            new DataOutputStream(socket.getOutputStream()).writeBytes("HWC1");
            ask(
                    socket,
                    new ToGateway.Hello(10, 0, "", 0, List.of(), role).speakingUpTo(version),
                    ToProcess.Welcome.class);

            List<String> collections = new ArrayList<>();
            for (HistoryPosition after = HistoryPosition.START; collections.isEmpty(); ) {
                HistoryPage page = ask(
                                socket, new ToGateway.ReadFeed(1, "yard", after, 1 << 16), ToProcess.FeedPage.class)
                        .page();
                for (HistoryRecord record : HistoryRecord.readAll(page.records())) {
                    for (HistoryRecord.Changes change = record.changes(); change.advance(); ) {
                        collections.add(Objects.requireNonNull(CollectionKey.owning(change.key()))
                                .name());
                    }
                }
                after = page.through();
            }

            assertThat(collections).containsExactlyInAnyOrder(expected.split(" "));
        }
    }

    private static <R> R ask(Socket socket, ToGateway message, Class<R> replyType) throws IOException {
        var out = new DataOutputStream(socket.getOutputStream());
        out.writeInt(message.encode().length);
        out.write(message.encode());
        var in = new DataInputStream(socket.getInputStream());
        while (true) {
            for (var packet = new ByteReader(in.readNBytes(in.readInt())); packet.hasMore(); ) {
                ToProcess reply = ToProcess.read(packet);
                if (replyType.isInstance(reply)) {
                    return replyType.cast(reply);
                }
            }
        }
    }
}
