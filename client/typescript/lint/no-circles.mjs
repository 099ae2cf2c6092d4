// @ts-check
import { existsSync, readFileSync, statSync } from 'node:fs';
import { basename, dirname, resolve } from 'node:path';
import ts from 'typescript';

/** @type {Map<string, { modifiedMs: number, imports: string[] }>} */
const CACHE = new Map();

/** @param {string} file */
function importsOf(file) {
  const [modifiedMs, known] = [statSync(file).mtimeMs, CACHE.get(file)];
  if (known?.modifiedMs === modifiedMs) return known.imports;
  const imports = ts
    .preProcessFile(readFileSync(file, 'utf8'))
    .importedFiles.map(({ fileName }) => resolve(dirname(file), fileName.replace(/\.js$/, '.ts')))
    .filter(existsSync);
  CACHE.set(file, { modifiedMs, imports });
  return imports;
}

/**
 * Reports a file that imports itself through others. Unlike the rule of eslint-plugin-import-x, it counts imports of types, since no file
 * in such a circle can be read or changed without the rest.
 *
 * @type {import('eslint').Rule.RuleModule}
 */
export const noCircles = {
  create: ({ filename, report }) => ({
    Program() {
      const ways = new Map(importsOf(filename).map((file) => [file, [filename, file]]));
      for (const [file, way] of ways)
        for (const next of importsOf(file)) if (!ways.has(next)) ways.set(next, [...way, next]);
      const circle = ways.get(filename)?.map((file) => basename(file));
      if (circle) report({ loc: { line: 1, column: 0 }, message: `Imports go in a circle: ${circle.join(' → ')}.` });
    },
  }),
};
