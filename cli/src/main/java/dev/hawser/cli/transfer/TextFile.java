package dev.hawser.cli.transfer;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.charset.Charset;
import java.nio.charset.CodingErrorAction;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Objects;
import org.apache.commons.io.ByteOrderMark;
import org.apache.commons.io.input.BOMInputStream;
import org.jspecify.annotations.Nullable;

/**
 * A file that is read several times. Without a charset it is UTF-8, or UTF-16 if it has that byte-order mark.
 *
 * @param name what the user calls it
 */
record TextFile(Path path, String name, @Nullable Charset charset) {
    /** Bytes that are no text become zeros, so that {@link #requireText} can name their line. */
    BufferedReader open() throws IOException {
        BOMInputStream in = BOMInputStream.builder()
                .setPath(path)
                .setByteOrderMarks(ByteOrderMark.UTF_8, ByteOrderMark.UTF_16LE, ByteOrderMark.UTF_16BE)
                .get();
        Charset used = in.hasBOM()
                ? Charset.forName(in.getBOMCharsetName())
                : Objects.requireNonNullElse(charset, StandardCharsets.UTF_8);
        return new BufferedReader(
                new JoinedText(new InputStreamReader(
                        in,
                        used.newDecoder()
                                .onMalformedInput(CodingErrorAction.REPLACE)
                                .onUnmappableCharacter(CodingErrorAction.REPLACE)
                                .replaceWith("\0"))),
                1 << 16);
    }

    void requireText(long line, String text) {
        if (text.indexOf(0) >= 0) {
            throw badLine(
                    line,
                    "this is not text in %s. Save the file as 'CSV UTF-8', or name its encoding, as in --encoding windows-1252"
                            .formatted(Objects.requireNonNullElse(charset, StandardCharsets.UTF_8)));
        }
    }

    IllegalArgumentException badLine(long line, String why) {
        return new IllegalArgumentException(
                "%s, line %d: %s. Nothing was imported.".formatted(name, line, why.replaceAll("\\.$", "")));
    }
}
