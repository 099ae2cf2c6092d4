package dev.hawser.server.gateway.access;

import dev.hawser.server.directory.NamePatterns;
import java.util.Locale;

/**
 * A right on the shares whose names match a pattern.
 *
 * @param pattern a name in which each {@code *} stands for any run of characters, slashes included
 */
public record Grant(Right right, String pattern) {
    /** The pattern that every name matches. */
    public static final String EVERY_SHARE = "*";

    /** Parses a grant such as {@code write:yard/*}, or throws {@link IllegalArgumentException}. */
    public static Grant parse(String text) {
        if (text == null || !text.matches("(read|write|admin):.+")) {
            throw new IllegalArgumentException(
                    "'" + text + "' is not a grant: write read:, write: or admin: and a pattern, as in write:yard/*");
        }
        int colon = text.indexOf(':');
        return new Grant(Right.valueOf(text.substring(0, colon).toUpperCase(Locale.ROOT)), text.substring(colon + 1));
    }

    boolean allows(Right wanted, String share) {
        return right.compareTo(wanted) >= 0 && NamePatterns.matches(pattern, share);
    }
}
