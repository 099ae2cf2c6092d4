package dev.hawser.checker.history;

import java.util.List;

/** What a snapshot held in one list, without the reader's own append. An absent list is empty. */
public record Read(ListId list, long[] values) {
    public static Read of(ListId list, List<Long> values) {
        return new Read(list, values.stream().mapToLong(Long::longValue).toArray());
    }
}
