# The npm package's types do not compile without `skipLibCheck`

Reports: none. Harm: broken promise. State: fixed.

**Found by** installing the packed package in a new project.

**How it showed.** One import of `@hawser/client` gave `Property 'freshAt' does not exist on type 'Snapshot'`, with the compiler's default options.

**Cause.** A declaration named a member that the build strips as internal. All projects of the repository set `skipLibCheck`, so none noticed.

**Fix.** The declaration names the member's type.

**Test.** `package.test.ts` packs the package, and compiles a small application against it without `skipLibCheck`.
