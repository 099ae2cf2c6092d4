package dev.hawser.spring;

import dev.hawser.Hawser;
import dev.hawser.HawserBuilder;
import dev.hawser.kernel.bytes.SavedText;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.springframework.boot.io.ApplicationResourceLoader;
import org.springframework.core.io.Resource;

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
            builder.trust(fileOf(properties.trust()));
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

    /** What lies inside an executable jar has no path, so it is copied to one. */
    private static Path fileOf(String trust) {
        Resource resource = ApplicationResourceLoader.get().getResource(trust);
        try {
            if (resource.isFile()) {
                return resource.getFile().toPath();
            }
            byte[] certificates = resource.getContentAsByteArray();
            Path copy = Files.createTempFile("hawser-trust-", ".pem");
            copy.toFile().deleteOnExit();
            return Files.write(copy, certificates);
        } catch (IOException unreadable) {
            throw new UncheckedIOException("Cannot read hawser.trust, " + trust + ".", unreadable);
        }
    }

    private static String read(File tokenFile) {
        try {
            return SavedText.decode(Files.readAllBytes(tokenFile.toPath())).strip();
        } catch (IOException unreadable) {
            throw new UncheckedIOException("Cannot read hawser.token-file, " + tokenFile + ".", unreadable);
        }
    }
}
