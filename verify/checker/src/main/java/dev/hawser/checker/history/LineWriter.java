package dev.hawser.checker.history;

import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.function.Consumer;

/** Spells an event as one line of words. Every list of things starts with its length. */
final class LineWriter {
    private final StringBuilder line = new StringBuilder(160);

    private LineWriter() {}

    static String format(Event event) {
        var writer = new LineWriter();
        writer.event(event);
        writer.line.setCharAt(writer.line.length() - 1, '\n');
        return writer.line.toString();
    }

    private void event(Event event) {
        if (event instanceof Event.Began began) {
            word("began").word(began.process()).number(began.atNanos()).word(began.id());
        } else if (event instanceof Event.Attempted attempt) {
            word("attempted").word(attempt.process()).number(attempt.atNanos()).word(attempt.id());
            number(attempt.snapshotTime()).all(attempt.reads(), this::read);
            all(attempt.appends(), append -> list(append.list()).number(append.value()));
        } else if (event instanceof Event.Ended ended) {
            word("ended").word(ended.process()).number(ended.atNanos()).word(ended.id());
            word(ended.fate().name()).number(ended.time()).flag(ended.inView());
        } else if (event instanceof Event.Resolved resolved) {
            word("resolved").word(resolved.process()).number(resolved.atNanos()).word(resolved.id());
            word(resolved.fate().name()).number(resolved.time());
        } else if (event instanceof Event.Viewed view) {
            word("viewed").word(view.process()).number(view.askedNanos()).number(view.atNanos());
            number(view.time()).number(view.ageNanos()).all(view.reads(), this::read);
        } else if (event instanceof Event.Delivered delivery) {
            word("delivered")
                    .word(delivery.process())
                    .number(delivery.atNanos())
                    .number(delivery.watcher());
            number(delivery.time()).flag(delivery.catchUp()).all(delivery.shares(), this::word);
            all(delivery.commits(), commit -> word(commit.id()).all(commit.lists(), this::list));
            all(delivery.reads(), this::read);
        } else {
            word("settled").all(((Event.Settled) event).reads(), this::read);
        }
    }

    private void read(Read read) {
        list(read.list()).number(read.values().length);
        for (long value : read.values()) {
            number(value);
        }
    }

    private <T> void all(List<T> items, Consumer<T> writer) {
        number(items.size());
        items.forEach(writer);
    }

    private LineWriter list(ListId list) {
        return word(list.share()).word(list.key());
    }

    private LineWriter word(String word) {
        line.append(URLEncoder.encode(word, StandardCharsets.UTF_8)).append(' ');
        return this;
    }

    private LineWriter flag(boolean flag) {
        return number(flag ? 1 : 0);
    }

    private LineWriter number(long number) {
        line.append(number).append(' ');
        return this;
    }
}
