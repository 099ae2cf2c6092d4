package dev.hawser.server.gateway.history;

import dev.hawser.kernel.bytes.ByteWriter;
import dev.hawser.kernel.bytes.MalformedException;
import dev.hawser.kernel.history.HistoryPage;
import dev.hawser.kernel.history.HistoryRecord;
import dev.hawser.kernel.values.CollectionKey;
import dev.hawser.kernel.values.CollectionKind;
import dev.hawser.kernel.wire.ToGateway;
import dev.hawser.kernel.wire.ToProcess;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.UUID;
import java.util.function.Predicate;

/**
 * Leaves out of a page what a search for one collection or key cannot want. Each client has its own text for a key, and judges the rest
 * itself, so this errs only towards keeping a change.
 */
record PageFilter(String collection, String key) {
    /** The notes that releases after 0.5.0 leave in shares unasked. */
    private static final Set<String> NEWER_NOTES = Set.of(CollectionKey.KEY_NOTES, "$imports");

    static ToProcess apply(ToGateway.ReadFeed read, ToProcess reply) {
        return read.collection().isEmpty() && read.key().isEmpty()
                ? reply
                : withOnly(new PageFilter(read.collection(), read.key())::keeps, reply);
    }

    static ToProcess withoutNewerNotes(ToProcess reply) {
        return withOnly(
                change -> {
                    CollectionKey owner = change.deletesShare() ? null : CollectionKey.owning(change.key());
                    return owner == null || !NEWER_NOTES.contains(owner.name());
                },
                reply);
    }

    private static ToProcess withOnly(Predicate<HistoryRecord.Changes> isKept, ToProcess reply) {
        if (!(reply instanceof ToProcess.FeedPage found)) {
            return reply;
        }
        HistoryPage page = found.page();
        var out = new ByteWriter();
        HistoryRecord.readAll(page.records()).forEach(record -> record.writeChanges(isKept, out));
        return new ToProcess.FeedPage(found.request(), new HistoryPage(page.through(), page.names(), out.toSlice()));
    }

    private boolean keeps(HistoryRecord.Changes change) {
        CollectionKey owner = change.deletesShare() ? null : CollectionKey.owning(change.key());
        if (owner == null || owner.name().equals(CollectionKey.KEY_NOTES)) {
            return true;
        }
        if (!collection.isEmpty() && !collection.equals(owner.name())) {
            return false;
        }
        boolean hasKeys = !owner.kind().withOtherKeys().isEmpty()
                || (owner.kind() == CollectionKind.LIST && owner.entries().contains(change.key()));
        try {
            return key.isEmpty() || !hasKeys || areNamed(owner.partsOf(change.key()));
        } catch (MalformedException cutShort) {
            return true;
        }
    }

    private boolean areNamed(List<?> parts) {
        for (Object part : parts) {
            if (!(part instanceof UUID ? key.toLowerCase(Locale.ROOT) : key).contains(part.toString())
                    && !mayBeEscaped(part.toString())) {
                return false;
            }
        }
        return true;
    }

    private static boolean mayBeEscaped(String text) {
        return (text.contains(", ") || text.startsWith("\""))
                && text.chars().anyMatch(c -> c < ' ' || c > '~' || c == '"' || c == '\\');
    }
}
