package dev.hawser.kernel.bytes;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;

/** Text as editors and shells save it: UTF-8 with or without a byte-order mark, or UTF-16 with one. */
public final class SavedText {
    private SavedText() {}

    public static String decode(byte[] bytes) throws IOException {
        // Either mark of UTF-16 starts with a byte that UTF-8 never has.
        Charset charset =
                bytes.length > 0 && (bytes[0] & 0xFE) == 0xFE ? StandardCharsets.UTF_16 : StandardCharsets.UTF_8;
        try {
            String text = charset.newDecoder().decode(ByteBuffer.wrap(bytes)).toString();
            if (text.indexOf(0) >= 0) {
                throw new CharacterCodingException();
            }
            return text.startsWith("\uFEFF") ? text.substring(1) : text;
        } catch (CharacterCodingException other) {
            throw new IOException("its encoding is not UTF-8; save it as UTF-8", other);
        }
    }
}
