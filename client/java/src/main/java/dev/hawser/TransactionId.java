package dev.hawser;

import java.util.HexFormat;

/**
 * Names one transaction, across all its reruns. Store its {@link #toString text} to {@linkplain Hawser#resolve resolve}
 * it later, from any process. Its parts mean nothing to an application.
 *
 * @param owner stands for the identity that minted it
 * @param origin tells the connection that minted it from all others
 * @param birth the cluster time of its minting
 */
public record TransactionId(long owner, long origin, long birth) {
    private static final HexFormat HEX = HexFormat.of();

    /**
     * Reads what {@link #toString} wrote.
     *
     * @throws IllegalArgumentException if the text is no id
     */
    public static TransactionId parse(String text) {
        if (!text.matches("(\\p{XDigit}{8}){1,2}-\\p{XDigit}{16}-\\p{XDigit}{16}")) {
            throw new IllegalArgumentException(
                    "'" + text
                            + "' is not a transaction id, which has three groups of 16 hexadecimal digits, or 8 in the first, with hyphens between.");
        }
        String[] parts = text.split("-", -1);
        return new TransactionId(
                HexFormat.fromHexDigitsToLong(parts[0]),
                HexFormat.fromHexDigitsToLong(parts[1]),
                HexFormat.fromHexDigitsToLong(parts[2]));
    }

    /** Returns 50 characters on a secured cluster, and otherwise 42. An id that an earlier release made keeps its text. */
    @Override
    public String toString() {
        return HEX.toHexDigits(owner, owner >>> Integer.SIZE == 0 ? 8 : 16)
                + '-'
                + HEX.toHexDigits(origin)
                + '-'
                + HEX.toHexDigits(birth);
    }
}
