package dev.hawser.checker.history;

import java.net.URLDecoder;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/** Reads what {@link LineWriter} wrote. */
final class LineReader {
    private final String line;
    private int position;

    private LineReader(String line) {
        this.line = line;
    }

    static Event parse(String line) {
        return new LineReader(line).event();
    }

    private Event event() {
        String kind = word();
        return switch (kind) {
            case "began" -> new Event.Began(word(), number(), word());
            case "attempted" ->
                new Event.Attempted(
                        word(), number(), word(), number(), all(this::read), all(() -> new Append(list(), number())));
            case "ended" -> new Event.Ended(word(), number(), word(), Fate.valueOf(word()), number(), flag());
            case "resolved" -> new Event.Resolved(word(), number(), word(), Fate.valueOf(word()), number());
            case "viewed" -> new Event.Viewed(word(), number(), number(), number(), number(), all(this::read));
            case "delivered" ->
                new Event.Delivered(
                        word(),
                        number(),
                        count(),
                        number(),
                        flag(),
                        all(this::word),
                        all(() -> new Event.DeliveredCommit(word(), all(this::list))),
                        all(this::read));
            case "settled" -> new Event.Settled(all(this::read));
            default -> throw new IllegalArgumentException("'" + kind + "' is no kind of event");
        };
    }

    private Read read() {
        ListId list = list();
        long[] values = new long[count()];
        for (int i = 0; i < values.length; i++) {
            values[i] = number();
        }
        return new Read(list, values);
    }

    private <T> List<T> all(Supplier<T> reader) {
        int count = count();
        List<T> items = new ArrayList<>(count);
        while (items.size() < count) {
            items.add(reader.get());
        }
        return items;
    }

    private ListId list() {
        return new ListId(word(), word());
    }

    private String word() {
        int start = position;
        return URLDecoder.decode(line.substring(start, skipWord()), StandardCharsets.UTF_8);
    }

    private boolean flag() {
        return number() != 0;
    }

    private int count() {
        return Math.toIntExact(number());
    }

    private long number() {
        int start = position;
        return Long.parseLong(line, start, skipWord(), 10);
    }

    private int skipWord() {
        int space = line.indexOf(' ', position);
        int end = space < 0 ? line.length() : space;
        position = end + 1;
        return end;
    }
}
