package dev.hawser.server.host.config;

import dev.hawser.server.gateway.access.Grant;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The rights that an identity provider's groups or roles give.
 *
 * @param claims the claims of a token that list its roles. A dot leads into an object, as in {@code realm_access.roles}
 */
public record Roles(List<String> claims, Map<String, List<Grant>> grants) {
    public static final Roles NONE = new Roles(List.of("groups", "roles"), Map.of());

    static Roles from(Settings settings) {
        return new Roles(
                settings.text("security.roles-claim").map(List::of).orElse(NONE.claims),
                settings.listsByName(
                        "security.roles", "a list of grants such as [\"write:yard/*\", \"read:*\"]", Grant::parse));
    }

    /** Returns what the roles in a token's claims allow. */
    public List<Grant> grantsOf(Map<String, Object> token) {
        return claims.stream()
                .flatMap(claim -> rolesIn(claim, find(token, claim)))
                .flatMap(role -> grants.getOrDefault(role, List.of()).stream())
                .toList();
    }

    private static Stream<String> rolesIn(String claim, @Nullable Object value) {
        if (value instanceof String text) {
            // OAuth separates scopes by spaces, but a group's name may have some.
            return claim.equals("scope") || claim.equals("scp") ? Stream.of(text.split(" ", -1)) : Stream.of(text);
        }
        return value instanceof List<?> list
                ? list.stream().filter(String.class::isInstance).map(String.class::cast)
                : Stream.empty();
    }

    /** A name on the way may have dots too, as a URL has, or the id of one of Keycloak's clients. */
    private static @Nullable Object find(Map<?, ?> object, String path) {
        Object found = object.get(path);
        for (int dot = path.indexOf('.'); found == null && dot >= 0; dot = path.indexOf('.', dot + 1)) {
            if (object.get(path.substring(0, dot)) instanceof Map<?, ?> inner) {
                found = find(inner, path.substring(dot + 1));
            }
        }
        return found;
    }
}
