package dev.hawser.server.gateway.access;

import dev.hawser.server.directory.NamePatterns;

/**
 * A right on the shares whose names match a pattern.
 *
 * @param pattern a name in which each {@code *} stands for any run of characters, slashes included
 */
public record Grant(Right right, String pattern) {
    /** The pattern that every name matches. */
    public static final String EVERY_SHARE = "*";

    boolean allows(Right wanted, String share) {
        return right.compareTo(wanted) >= 0 && NamePatterns.matches(pattern, share);
    }
}
