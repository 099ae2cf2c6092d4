package dev.hawser.spring;

import dev.hawser.Hawser;
import dev.hawser.HawserBuilder;
import dev.hawser.kernel.bytes.SavedText;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;

record PropertiesConnectionDetails(HawserProperties properties) implements HawserConnectionDetails {
    @Override
    public HawserBuilder builder() {
        HawserBuilder builder = Hawser.builder(String.join(",", properties.addresses()));
        if (properties.onlyGivenAddresses()) {
            builder.onlyGivenAddresses();
        }
        if (properties.tls()) {
            builder.tls();
        }
        if (properties.trust() != null) {
            builder.trust(properties.trust().toPath());
        }
        String token = properties.token();
        File tokenFile = properties.tokenFile();
        if (token != null) {
            builder.token(() -> token);
        } else if (tokenFile != null) {
            builder.token(() -> read(tokenFile));
        }
        return builder;
    }

    private static String read(File tokenFile) {
        try {
            return SavedText.decode(Files.readAllBytes(tokenFile.toPath())).strip();
        } catch (IOException unreadable) {
            throw new UncheckedIOException("Cannot read hawser.token-file, " + tokenFile + ".", unreadable);
        }
    }
}
