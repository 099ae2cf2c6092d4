package dev.hawser.cli.backup;

import dev.hawser.Hawser;
import dev.hawser.server.admin.Json;
import dev.hawser.server.admin.Order;
import dev.hawser.server.directory.Chronicle;
import dev.hawser.server.directory.IndexDefinition;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;

/** Finds the indexes of a backup's moment. The directory has a clock of its own, so they must stay the same from before that until after it. */
final class IndexWatch {
    static final String OBSTACLE = "indexes are created or dropped without a pause";
    private static final String NO_NAME = "*";

    private final Hawser hawser;
    private long chronicledThrough = Long.MAX_VALUE;
    private List<IndexDefinition> indexes;
    private OptionalLong changeFoundAtNanos = OptionalLong.empty();

    IndexWatch(Hawser hawser) {
        this.hawser = hawser;
        // Unlike an operator's command, this waits out a directory that is without a leader.
        hawser.list(NO_NAME);
        readOn();
        indexes = Copies.indexesIn(hawser);
    }

    List<IndexDefinition> indexes() {
        return indexes;
    }

    /** Looks again, and tells whether any index has come or gone since the last look, if only for a while. */
    boolean findsChange() {
        List<IndexDefinition> before = indexes;
        boolean hasEvent = readOn().events().stream().anyMatch(event -> event.index() != null);
        indexes = Copies.indexesIn(hawser);
        boolean hasChanged = hasEvent || !indexes.equals(before);
        if (hasChanged) {
            changeFoundAtNanos = OptionalLong.of(System.nanoTime());
        }
        return hasChanged;
    }

    boolean hasFoundChangeWithin(Duration span) {
        return changeFoundAtNanos.stream().anyMatch(nanos -> System.nanoTime() - nanos <= span.toNanos());
    }

    private Chronicle readOn() {
        Chronicle part =
                Json.read(hawser.admin("chronicle", Json.write(Order.forTime(chronicledThrough))), Chronicle.class);
        chronicledThrough = part.through().time();
        return part;
    }
}
