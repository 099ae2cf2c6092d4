package dev.hawser.examples.mirror;

import dev.hawser.Feed;
import dev.hawser.FeedBatch;
import dev.hawser.FeedChange;
import dev.hawser.FeedCommit;
import dev.hawser.Hawser;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.ZoneOffset;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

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
            database.setAutoCommit(false);
            Feed feed = hawser.feed("mirror", "yard/*");
            feed.seek(loadPosition(database, feed.position()));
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
                Map<String, String> from = slotsByContainer(commit, change -> change.before(Container.class));
                Map<String, String> to = slotsByContainer(commit, change -> change.after(Container.class));
                Set<String> moved = new TreeSet<>(from.keySet());
                moved.addAll(to.keySet());
                moved.removeIf(container -> Objects.equals(from.get(container), to.get(container)));
                for (String container : moved) {
                    insert.setString(1, commit.id().toString());
                    insert.setObject(2, commit.timeOfDay().atOffset(ZoneOffset.UTC));
                    insert.setString(3, commit.identity());
                    insert.setString(4, commit.label());
                    insert.setString(5, container);
                    insert.setString(6, from.get(container));
                    insert.setString(7, to.get(container));
                    insert.addBatch();
                }
            }
            insert.executeBatch();
        }
    }

    private static Map<String, String> slotsByContainer(
            FeedCommit commit, Function<FeedChange, @Nullable Container> side) {
        Map<String, String> slots = new HashMap<>();
        for (FeedChange change : commit.changes()) {
            Container container = change.collection().equals("slots") ? side.apply(change) : null;
            if (container != null) {
                slots.put(container.number(), change.share() + ":" + change.key());
            }
        }
        return slots;
    }
}
