package dev.hawser.cli.common;

import dev.hawser.kernel.values.Json;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Puts users' texts into the lines that commands print, so that none can forge a line or steer a terminal. */
public final class Cells {
    private static final Pattern NEEDS_QUOTES = Pattern.compile("^\"|[\\p{Cc}\\p{Zl}\\p{Zp}]");

    private Cells() {}

    /** Returns the text as it is, or as a JSON string if it has a control character or begins like one. */
    public static String of(String text) {
        return NEEDS_QUOTES.matcher(text).find() ? Json.quote(text) : text;
    }

    /** Returns the first cells of a line, each with a tab after it. */
    public static String leading(String... texts) {
        return Stream.of(texts).map(text -> of(text) + '\t').collect(Collectors.joining());
    }
}
