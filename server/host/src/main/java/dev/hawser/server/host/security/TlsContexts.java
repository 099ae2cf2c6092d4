package dev.hawser.server.host.security;

import dev.hawser.kernel.bytes.SavedText;
import dev.hawser.server.host.config.SecurityConfig;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.security.GeneralSecurityException;
import java.time.Instant;

/**
 * What one set of a server's TLS files gives, once they have been checked.
 *
 * @param expiry when the certificate, or one that vouches for it, expires
 */
record TlsContexts(Instant expiry, SslContext acceptingClients, SslContext acceptingPeers, SslContext connecting) {
    /** The text of the files. */
    record Pem(String certificate, String key, String authority) {
        static Pem read(SecurityConfig config) throws IOException {
            return new Pem(
                    SavedText.decode(Files.readAllBytes(config.certificate())),
                    SavedText.decode(Files.readAllBytes(config.key())),
                    SavedText.decode(Files.readAllBytes(config.authority())));
        }
    }

    static TlsContexts of(Pem pem) throws IOException, GeneralSecurityException {
        var contexts = new TlsContexts(
                CertificateCheck.verify(stream(pem.certificate), stream(pem.authority)),
                SslContextBuilder.forServer(stream(pem.certificate), stream(pem.key))
                        .protocols("TLSv1.3", "TLSv1.2")
                        .build(),
                // A caller without a certificate completes the handshake, so that it can be told what it lacks.
                SslContextBuilder.forServer(stream(pem.certificate), stream(pem.key))
                        .trustManager(stream(pem.authority))
                        .clientAuth(ClientAuth.OPTIONAL)
                        .protocols("TLSv1.3")
                        .build(),
                // Servers are told apart by id in their own handshake, so that a route may lead through any address.
                SslContextBuilder.forClient()
                        .keyManager(stream(pem.certificate), stream(pem.key))
                        .trustManager(stream(pem.authority))
                        .endpointIdentificationAlgorithm(null)
                        .protocols("TLSv1.3")
                        .build());
        contexts.shakeOwnHand();
        return contexts;
    }

    /** Nothing else notices a key that is not the certificate's, until others fail to connect. */
    private void shakeOwnHand() throws GeneralSecurityException {
        var caller = new EmbeddedChannel();
        var called = new EmbeddedChannel();
        try {
            called.pipeline().addLast(acceptingPeers.newHandler(called.alloc()));
            caller.pipeline().addLast(connecting.newHandler(caller.alloc()));
            while (!caller.outboundMessages().isEmpty()) {
                carry(caller, called);
                carry(called, caller);
            }
        } catch (DecoderException refused) {
            throw new GeneralSecurityException(
                    "the key does not match the certificate, or that does not allow both server and client authentication (%s)"
                            .formatted(refused.getMessage()),
                    refused);
        } finally {
            caller.finishAndReleaseAll();
            called.finishAndReleaseAll();
        }
    }

    private static void carry(EmbeddedChannel from, EmbeddedChannel to) {
        for (Object bytes = from.readOutbound(); bytes != null; bytes = from.readOutbound()) {
            to.writeInbound(bytes);
        }
    }

    private static InputStream stream(String text) {
        return new ByteArrayInputStream(text.getBytes(StandardCharsets.UTF_8));
    }
}
