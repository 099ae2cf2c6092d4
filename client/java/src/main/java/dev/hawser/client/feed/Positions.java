package dev.hawser.client.feed;

import dev.hawser.kernel.history.HistoryPosition;
import dev.hawser.kernel.objects.TxId;
import java.util.HexFormat;
import java.util.function.IntToLongFunction;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Turns the positions between a cluster's commits into text and back. Applications store that text, so its form must never change. */
record Positions(long cluster) {
    private static final HexFormat HEX = HexFormat.of();
    private static final Pattern FORM =
            Pattern.compile("([0-9a-f]{16})-([0-7][0-9a-f]{15})([0-7][0-9a-f]{15})([0-9a-f]{16})([0-7][0-9a-f]{15})");

    String format(HistoryPosition position) {
        TxId id = position.id();
        return HEX.toHexDigits(cluster)
                + '-'
                + HEX.toHexDigits(position.time())
                + HEX.toHexDigits(id.birth())
                + HEX.toHexDigits(id.origin())
                + HEX.toHexDigits(id.owner());
    }

    /** Tells whether the text is a position, but of another cluster. */
    boolean isForeign(String text) {
        return FORM.matcher(text).matches() && !text.startsWith(HEX.toHexDigits(cluster));
    }

    HistoryPosition parse(String text) {
        Matcher parts = FORM.matcher(text);
        if (!parts.matches()) {
            throw new IllegalArgumentException(
                    "'" + text + "' is not the position of a feed, which has 81 characters. Check how it was stored.");
        }
        IntToLongFunction part = number -> HexFormat.fromHexDigitsToLong(parts.group(number));
        if (part.applyAsLong(1) != cluster) {
            throw new IllegalArgumentException(
                    ("The position is from cluster %s, and this is cluster %s. A cluster that was restored from a backup has none of the earlier"
                                    + " history. Copy the shares afresh, and go on from there.")
                            .formatted(parts.group(1), HEX.toHexDigits(cluster)));
        }
        return HistoryPosition.after(
                part.applyAsLong(2), new TxId(part.applyAsLong(5), part.applyAsLong(4), part.applyAsLong(3)));
    }
}
