package dev.hawser.examples.mirror;

import dev.hawser.ConsumerExistsException;
import dev.hawser.Feed;
import dev.hawser.FeedBatch;
import dev.hawser.FeedCommit;
import dev.hawser.Hawser;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.time.ZoneOffset;
import java.util.List;

/**
 * Writes a row for each container that arrives in a yard, moves or leaves. The feed's position is saved in the transaction that adds the
 * rows, so each move gets exactly one, wherever this process is killed. On any failure it just ends, for its supervisor to start it again.
 */
public final class Mirror {
    /** What the yard's maps named {@code slots} hold. They may have more fields. */
    public record Container(String number) {}

    private Mirror() {}

    public static void main(String[] arguments) throws SQLException {
        if (arguments.length != 2) {
            System.err.println(
                    "Give the gateways and the database, as in: port-1:7400 'jdbc:postgresql://db/billing?user=billing'");
            System.exit(2);
        }
        try (Hawser hawser = Hawser.connect(arguments[0]);
                Connection database = DriverManager.getConnection(arguments[1])) {
            limitSilence(database);
            database.setAutoCommit(false);
            Feed feed = openFeed(hawser);
            feed.seek(loadPosition(database, feed.position()));
            database.commit();
            while (true) {
                String from = feed.position();
                FeedBatch batch = feed.next();
                savePosition(database, from, batch.position());
                saveMoves(database, batch.commits());
                database.commit();
                // The cluster's warnings go by this.
                feed.acknowledge(batch.position());
            }
        }
    }

    /** A machine that vanishes closes no connection. Its locks would stop its successor for hours, and a vanished database would stop it. */
    private static void limitSilence(Connection database) throws SQLException {
        database.setNetworkTimeout(Runnable::run, (int) Duration.ofMinutes(5).toMillis());
        try (Statement sql = database.createStatement()) {
            sql.execute("SET idle_in_transaction_session_timeout = '10s'");
        }
    }

    /** The mirror may create its consumer at any start, since it goes by the position in its own database, and so meets any gap. */
    private static Feed openFeed(Hawser hawser) {
        try {
            return hawser.createFeed("mirror", "yard/*");
        } catch (ConsumerExistsException exists) {
            return hawser.feed("mirror", "yard/*");
        }
    }

    /** Makes the tables if they are missing, with this first position. */
    private static String loadPosition(Connection database, String first) throws SQLException {
        try (Statement sql = database.createStatement();
                PreparedStatement insert =
                        database.prepareStatement("INSERT INTO feed VALUES ('mirror', ?) ON CONFLICT DO NOTHING")) {
            sql.execute("CREATE TABLE IF NOT EXISTS feed (consumer text PRIMARY KEY, position text NOT NULL)");
            sql.execute(
                    "CREATE TABLE IF NOT EXISTS moves (serial bigserial PRIMARY KEY, transaction text, at timestamptz, identity text,"
                            + " label text, container text, from_slot text, to_slot text)");
            insert.setString(1, first);
            insert.execute();
            try (ResultSet saved = sql.executeQuery("SELECT position FROM feed")) {
                saved.next();
                return saved.getString(1);
            }
        }
    }

    /** A process that was taken for dead may still run beside its successor. Only one of the two finds the position that it expects. */
    private static void savePosition(Connection database, String from, String to) throws SQLException {
        try (PreparedStatement update = database.prepareStatement("UPDATE feed SET position = ? WHERE position = ?")) {
            update.setString(1, to);
            update.setString(2, from);
            if (update.executeUpdate() != 1) {
                throw new IllegalStateException("Another mirror is writing to this database.");
            }
        }
    }

    private static void saveMoves(Connection database, List<FeedCommit> commits) throws SQLException {
        try (PreparedStatement insert =
                database.prepareStatement("INSERT INTO moves VALUES (DEFAULT, ?, ?, ?, ?, ?, ?, ?)")) {
            for (FeedCommit commit : commits) {
                var moves = new Moves();
                commit.changes().forEach(moves::add);
                for (String yard : commit.deletedShares()) {
                    insert.executeBatch();
                    empty(yard, database, moves);
                }
                for (Moves.Move move : moves.drain()) {
                    insert.setString(1, commit.id().toString());
                    insert.setObject(2, commit.timeOfDay().atOffset(ZoneOffset.UTC));
                    insert.setString(3, Moves.escape(commit.identity()));
                    insert.setString(4, Moves.escape(commit.label()));
                    insert.setString(5, move.container());
                    insert.setString(6, move.from());
                    insert.setString(7, move.to());
                    insert.addBatch();
                }
            }
            insert.executeBatch();
        }
    }

    /** The feed does not list the objects of a deleted share, so the rows so far must tell which containers leave. */
    private static void empty(String yard, Connection database, Moves moves) throws SQLException {
        try (PreparedStatement query = database.prepareStatement(
                "SELECT container, slot FROM moves, LATERAL (VALUES (from_slot), (to_slot)) ends (slot)"
                        + " WHERE starts_with(slot, ?) GROUP BY container, slot"
                        + " HAVING max(serial) = max(serial) FILTER (WHERE slot = to_slot)")) {
            query.setString(1, Moves.slot(yard, ""));
            try (ResultSet held = query.executeQuery()) {
                while (held.next()) {
                    moves.leave(held.getString(1), held.getString(2));
                }
            }
        }
    }
}
