package dev.hawser.server.gateway.access;

/**
 * A right on the shares whose names match a pattern.
 *
 * @param pattern a name in which each {@code *} stands for any run of characters, slashes included
 */
public record Grant(Right right, String pattern) {
    /** The pattern that every name matches. */
    public static final String EVERY_SHARE = "*";

    boolean allows(Right wanted, String share) {
        return right.compareTo(wanted) >= 0 && matches(share);
    }

    private boolean matches(String name) {
        String[] pieces = pattern.split("\\*", -1);
        if (pieces.length == 1) {
            return name.equals(pattern);
        }
        if (!name.startsWith(pieces[0])) {
            return false;
        }
        // Taking each piece at its first occurrence leaves the most room for the rest, so nothing is tried twice.
        int position = pieces[0].length();
        for (int piece = 1; piece < pieces.length - 1; piece++) {
            int found = name.indexOf(pieces[piece], position);
            if (found < 0) {
                return false;
            }
            position = found + pieces[piece].length();
        }
        String ending = pieces[pieces.length - 1];
        return name.length() - position >= ending.length() && name.endsWith(ending);
    }
}
