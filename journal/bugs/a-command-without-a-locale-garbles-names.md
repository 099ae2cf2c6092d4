# Without a locale, `revoke --subject jörg` succeeds and revokes nobody

Reports: none. Harm: security. State: fixed.

**Found by** the testers of the operator's tools.

**How it showed.** Under cron the command revoked a garbled name, and an import filled a share with one.

**Cause.** The JVM decodes its arguments by the locale, and puts U+FFFD for each byte that it cannot decode.

**Fix.** The launcher replaces a locale of ASCII with `C.UTF-8`. Every command refuses an argument that has U+FFFD.

**Cost.** A share whose name was garbled can be deleted only through a client.

**Test.** In `UsersTextTest`, `withoutALocaleTheLauncherReadsUtf8` and `aNameThatTheLocaleHasGarbledIsRefused`.
