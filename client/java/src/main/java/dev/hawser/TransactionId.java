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
public record TransactionId(int owner, long origin, long birth) {
    private static final HexFormat HEX = HexFormat.of();

    /**
     * Reads what {@link #toString} wrote.
     *
     * @throws IllegalArgumentException if the text is no id
     */
    public static TransactionId parse(String text) {
        if (!text.matches("\\p{XDigit}{8}-\\p{XDigit}{16}-\\p{XDigit}{16}")) {
            throw new IllegalArgumentException("'" + text
                    + "' is not a transaction id, which has 8, 16 and 16 hexadecimal digits with hyphens between.");
        }
        return new TransactionId(
                HexFormat.fromHexDigits(text, 0, 8),
                HexFormat.fromHexDigitsToLong(text, 9, 25),
                HexFormat.fromHexDigitsToLong(text, 26, 42));
    }

    @Override
    public String toString() {
        return HEX.toHexDigits(owner) + '-' + HEX.toHexDigits(origin) + '-' + HEX.toHexDigits(birth);
    }
}
