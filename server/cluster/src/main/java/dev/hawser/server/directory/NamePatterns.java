package dev.hawser.server.directory;

/** A pattern is a share's name in which each {@code *} stands for any run of characters, slashes included. */
public final class NamePatterns {
    private NamePatterns() {}

    /** Tells whether some name could match both. */
    public static boolean overlap(String one, String other) {
        if (!one.contains("*") || !other.contains("*")) {
            return matches(one, other) || matches(other, one);
        }
        // The stars can take all the middle pieces of both, so only the ends must agree.
        int start = Math.min(one.indexOf('*'), other.indexOf('*'));
        int end = Math.min(one.length() - one.lastIndexOf('*'), other.length() - other.lastIndexOf('*')) - 1;
        return one.regionMatches(0, other, 0, start)
                && one.regionMatches(one.length() - end, other, other.length() - end, end);
    }

    /** Returns what all names of the pattern begin with. */
    static String prefixOf(String pattern) {
        int star = pattern.indexOf('*');
        return star < 0 ? pattern : pattern.substring(0, star);
    }

    public static boolean matches(String pattern, String name) {
        if (!name.regionMatches(0, pattern, 0, Math.max(0, pattern.indexOf('*')))) {
            return false;
        }
        String[] pieces = pattern.split("\\*", -1);
        if (pieces.length == 1) {
            return name.equals(pattern);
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
