package dev.hawser.examples.mirror;

import dev.hawser.ConsumerExistsException;
import dev.hawser.Feed;
import dev.hawser.FeedBatch;
import dev.hawser.Hawser;
import dev.hawser.HawserBuilder;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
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

    public static void main(String[] arguments) throws SQLException, IOException {
        if (arguments.length != 2 && arguments.length != 4) {
            System.err.println("""
                    Give the gateways and the database, as in: port-1:7400 'jdbc:postgresql://db/billing?user=billing'
                    For a secured cluster, add the files of the authority and of the token.
                    With - for the gateways, it reads the lines of 'hawser changes'.""");
            System.exit(2);
        }
        try (Connection database = DriverManager.getConnection(arguments[1])) {
            limitSilence(database);
            database.setAutoCommit(false);
            if (arguments[0].equals("-")) {
                catchUp(database);
                return;
            }
            HawserBuilder cluster = Hawser.builder(arguments[0]);
            if (arguments.length == 4) {
                cluster = cluster.trust(Path.of(arguments[2])).token(() -> tokenIn(Path.of(arguments[3])));
            }
            try (Hawser hawser = cluster.connect()) {
                follow(openFeed(hawser, database), database);
            }
        }
    }

    private static String tokenIn(Path file) {
        try {
            return Files.readString(file).strip();
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
    }

    private static void follow(Feed feed, Connection database) throws SQLException {
        makeTables(database, feed.position());
        feed.seek(loadPosition(database));
        database.commit();
        while (true) {
            String from = feed.position();
            FeedBatch batch = feed.next();
            savePosition(database, from, batch.position());
            saveMoves(database, batch.commits().stream().map(Commit::of).toList());
            database.commit();
            // The cluster's warnings go by this.
            feed.acknowledge(batch.position());
        }
    }

    /** The positions of one cluster sort as their commits do, so it can skip the lines that it has had. */
    private static void catchUp(Connection database) throws SQLException, IOException {
        String position = loadPosition(database);
        database.commit();
        var lines = new BufferedReader(new InputStreamReader(System.in, StandardCharsets.UTF_8));
        for (String line = lines.readLine(); line != null; line = lines.readLine()) {
            Commit commit = Commit.parse(line);
            if (!commit.position().startsWith(position.substring(0, position.indexOf('-')))) {
                throw new IllegalStateException("These lines are of another cluster than the mirror's position.");
            } else if (commit.position().compareTo(position) > 0) {
                savePosition(database, position, commit.position());
                saveMoves(database, List.of(commit));
                database.commit();
                position = commit.position();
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
    private static Feed openFeed(Hawser hawser, Connection database) throws SQLException {
        try {
            return hawser.createFeed("mirror", "yard/*");
        } catch (ConsumerExistsException exists) {
            if (hasTables(database)) {
                return hawser.feed("mirror", "yard/*");
            }
            // The consumer may have served another database, and only a new one begins at the oldest commit.
            hawser.removeConsumer("mirror");
            return hawser.createFeed("mirror", "yard/*");
        }
    }

    private static boolean hasTables(Connection database) throws SQLException {
        try (Statement sql = database.createStatement();
                ResultSet table = sql.executeQuery("SELECT WHERE to_regclass('feed') IS NOT NULL")) {
            boolean has = table.next();
            database.commit();
            return has;
        }
    }

    /** Makes the tables if they are missing, with this first position. */
    private static void makeTables(Connection database, String first) throws SQLException {
        try (Statement sql = database.createStatement();
                PreparedStatement insert =
                        database.prepareStatement("INSERT INTO feed VALUES ('mirror', ?) ON CONFLICT DO NOTHING")) {
            sql.execute("CREATE TABLE IF NOT EXISTS feed (consumer text PRIMARY KEY, position text NOT NULL)");
            sql.execute(
                    "CREATE TABLE IF NOT EXISTS moves (serial bigserial PRIMARY KEY, transaction text, at timestamptz, identity text,"
                            + " label text, container text, from_slot text, to_slot text, cluster_time bigint)");
            insert.setString(1, first);
            insert.execute();
        }
    }

    private static String loadPosition(Connection database) throws SQLException {
        try (Statement sql = database.createStatement();
                ResultSet saved = sql.executeQuery("SELECT position FROM feed")) {
            saved.next();
            return saved.getString(1);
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

    private static void saveMoves(Connection database, List<Commit> commits) throws SQLException {
        try (PreparedStatement insert =
                database.prepareStatement("INSERT INTO moves VALUES (DEFAULT, ?, ?, ?, ?, ?, ?, ?, ?)")) {
            for (Commit commit : commits) {
                var moves = new Moves();
                commit.changes().forEach(moves::add);
                for (String yard : commit.deletedYards()) {
                    insert.executeBatch();
                    empty(yard, database, moves);
                }
                for (Moves.Move move : moves.drain()) {
                    insert.setString(1, commit.id());
                    insert.setObject(2, commit.timeOfDay().atOffset(ZoneOffset.UTC));
                    insert.setString(3, Moves.escape(commit.identity()));
                    insert.setString(4, Moves.escape(commit.label()));
                    insert.setString(5, move.container());
                    insert.setString(6, move.from());
                    insert.setString(7, move.to());
                    insert.setLong(8, commit.time());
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
