package peers;

import java.nio.ByteBuffer;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.postgresql.PGConnection;
import org.postgresql.replication.PGReplicationStream;

/** Follows all shares by logical decoding, which delivers each transaction whole and in commit order. */
final class PostgresDecoding {
    static final String SCHEMA = "create publication yard for table obj";

    private PostgresDecoding() {}

    static AutoCloseable follow(String url, Consumer<Map<Integer, byte[]>> listener) throws SQLException {
        Connection c = DriverManager.getConnection(
                url + "&replication=database&assumeMinServerVersion=14&preferQueryMode=simple");
        var api = c.unwrap(PGConnection.class).getReplicationAPI();
        String slot = "feed" + System.nanoTime();
        api.createReplicationSlot()
                .logical()
                .withSlotName(slot)
                .withOutputPlugin("pgoutput")
                .withTemporaryOption()
                .make();
        PGReplicationStream stream = api.replicationStream()
                .logical()
                .withSlotName(slot)
                .withSlotOption("proto_version", 1)
                .withSlotOption("publication_names", "yard")
                .withSlotOption("binary", true)
                .start();
        Thread reader = new Thread(() -> {
            try {
                Map<Integer, byte[]> batch = new HashMap<>();
                for (ByteBuffer message; (message = stream.read()) != null; ) {
                    byte type = message.get();
                    if (type == 'U') {
                        // The relation, 'N', the number of columns, and the key's kind and length come first.
                        int key = message.position(message.position() + 12).getInt();
                        byte[] value = new byte
                                [message.position(message.position() + 1).getInt()];
                        message.get(value);
                        batch.put(key, value);
                    } else if (type == 'C') {
                        listener.accept(batch);
                        batch = new HashMap<>();
                        stream.setFlushedLSN(stream.getLastReceiveLSN());
                    }
                }
            } catch (SQLException e) {
                if (!Thread.interrupted()) e.printStackTrace();
            }
        });
        reader.start();
        return () -> {
            reader.interrupt();
            c.abort(Runnable::run);
        };
    }
}
