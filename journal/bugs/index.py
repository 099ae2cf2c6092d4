#!/usr/bin/env python3
"""Writes the index of this folder and the README's known issues from the pages here. Run it after changing a page."""
import argparse
import os
import pathlib
import re
import sys

HARMS = ['lost data', 'wrong answer', 'security', 'crash', 'hang', 'broken promise']
UNSHOWN = ['not reproduced', 'open, without a test']
OPEN = ['open', 'partly fixed', *UNSHOWN]
# These pages go first among those of the same harm.
WORST = [
    'the-abort-storm.md',
    'half-of-the-stores-stop-every-group.md',
    'a-cold-start-cannot-spare-the-first-three-stores.md',
]
HEAD = re.compile(r'# (?P<title>.+)\n\nReports: (?P<reports>.+?)\. Harm: (?P<harm>.+?)\. State: (?P<state>.+?)\.\n')
FOR_USERS = re.compile(r'\*\*For users\.\*\* (.+?)(?:\n\n|\n?\Z)', re.S)
KNOWN_ISSUES = re.compile(r'(?<=\| Harm \| What happens \|\n\|---\|---\|\n)(\|.*\n)*')
EXPECTED_FAILURE = re.compile(
    r'@ExpectedToFail\b(?:\(\s*(?:value = )?"journal/bugs/([^"]+)")?'
    r'|(?:// journal/bugs/(\S+)\s+)?\b(?:test|it)\.fails\b')

HERE = pathlib.Path(__file__).resolve().parent
ROOT = HERE.parent.parent
Bug = dict[str, str]


def read(page: pathlib.Path) -> Bug:
    text = page.read_text('utf-8')
    head = HEAD.match(text)
    assert head and head['harm'] in HARMS, f'{page.name} does not begin like the other pages'
    assert '**Found by**' in text, f'{page.name} does not say who found the bug'
    bug = dict(head.groupdict(), page=page.name)
    if bug['state'] in OPEN:
        for_users = FOR_USERS.search(text)
        assert for_users, f'{page.name} is open, and says nothing for users'
        bug['for_users'] = ' '.join(for_users[1].split())
    return bug


def index(bugs: list[Bug]) -> str:
    rows = ''.join('| [{title}]({page}) | {reports} | {harm} | {state} |\n'.format(**bug) for bug in bugs)
    return (
        '# Bugs\n\n'
        'One page for each bug that was found in or after commit 022522e1: who found it, how it showed, its cause, its'
        ' fix with what that cost, and its test. The ids are those of the reviews that reported them.\n'
        'A bug that is open has a test that is expected to fail and names its page, and a line among the'
        ' [known issues](../../README.md#known-issues). `index.py` writes that list, and this one.\n\n'
        f'| Bug | Reports | Harm | State |\n|---|---|---|---|\n{rows}')


def known_issues(document: pathlib.Path, open_bugs: list[Bug]) -> str:
    """Returns the document with these bugs in its table."""
    folder = os.path.relpath(HERE, document.parent)
    rows = ''.join('| [{harm}]({0}/{page}) | {for_users} |\n'.format(folder, **bug) for bug in open_bugs)
    text, tables = KNOWN_ISSUES.subn(lambda _: rows, document.read_text('utf-8'), 1)
    assert tables, f'{document.name} has no table of known issues'
    return text


def pages_of_expected_failures() -> set[str]:
    pages = set()
    for folder, subfolders, names in os.walk(ROOT):
        subfolders[:] = set(subfolders) - {'.git', 'journal', 'node_modules', 'target', 'dist'}
        for name in names:
            if name.endswith(('.java', '.kt', '.ts', '.tsx')):
                for mark in EXPECTED_FAILURE.finditer(pathlib.Path(folder, name).read_text('utf-8')):
                    pages.add(mark[1] or mark[2] or f'nothing, in {name}')
    return pages


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument('--check', action='store_true', help='write nothing, and fail if anything would change')
    check = parser.parse_args().check

    bugs = [read(page) for page in sorted(HERE.glob('*.md')) if page.name != 'README.md']
    bugs.sort(key=lambda bug: HARMS.index(bug['harm']))
    open_bugs = [bug for bug in bugs if bug['state'] in OPEN]
    open_bugs.sort(key=lambda bug: (HARMS.index(bug['harm']), [*WORST, bug['page']].index(bug['page'])))
    open_pages = {bug['page'] for bug in open_bugs if bug['state'] not in UNSHOWN}
    shown = pages_of_expected_failures()
    faults = [f'{page} is open, and no expected failure names it.' for page in sorted(open_pages - shown)]
    faults += [f'An expected failure names {page}, which is no open bug.' for page in sorted(shown - open_pages)]
    readme = ROOT / 'README.md'
    for path, text in {HERE / 'README.md': index(bugs), readme: known_issues(readme, open_bugs)}.items():
        if not check:
            path.write_text(text, 'utf-8')
        elif path.read_text('utf-8') != text:
            faults.append(f'{path.relative_to(ROOT)} is out of date. Run journal/bugs/index.py.')
    sys.exit('\n'.join(faults) or None)


if __name__ == '__main__':
    main()
