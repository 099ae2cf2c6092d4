package dev.hawser.client.raw;

import dev.hawser.client.copy.PageCursor;
import dev.hawser.client.copy.Pages;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.keys.KeyRange;
import dev.hawser.kernel.keys.Span;
import dev.hawser.kernel.lookup.Selection;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiPredicate;
import java.util.function.Consumer;

/** The walk that snapshots and transactions have in common. */
final class Scans {
    private Scans() {}

    /** Visits a range, and then reports how much of it was seen, also if the visitor threw. */
    static void visit(Pages objects, KeyRange range, BiPredicate<Key, byte[]> visitor, Consumer<Span> seen) {
        KeyRange visited = range;
        try {
            for (PageCursor cursor = objects.scan(range); cursor.next(); ) {
                Key key = cursor.key();
                if (!visitor.test(key, cursor.value())) {
                    visited = new KeyRange(range.from(), key.successor());
                    return;
                }
            }
        } finally {
            seen.accept(visited);
        }
    }

    static List<Map.Entry<Key, byte[]>> select(Pages objects, Selection selection) {
        List<Map.Entry<Key, byte[]>> entries = new ArrayList<>();
        if (!selection.backwards()) {
            for (PageCursor cursor = objects.scan(selection.range());
                    entries.size() < selection.limit() && cursor.next(); ) {
                entries.add(Map.entry(cursor.key(), cursor.value()));
            }
            return entries;
        }
        for (KeyRange rest = selection.range(); rest != null && entries.size() < selection.limit(); ) {
            Key last = objects.lastIn(rest);
            if (last == null) {
                break;
            }
            entries.add(Map.entry(last, Objects.requireNonNull(objects.get(last))));
            rest = selection.after(selection.through(last));
        }
        return entries;
    }
}
