"""Divides the source lines of server/ and core/ by feature. A file counts whole, for the first pattern that it matches."""
import collections
import re
import subprocess

FEATURES = {
    'readers of old formats': r'/(PastForces|PastBalancing|LoggedAttempts)\.',
    'recovery': r'/(recovery|offline)/|/(Offline\w+|Lineage|Succession|FolderMemory|CarriedHistory)\.',
    'history and backup': r'/history/|/(ToHistory|HistorySources|HistoryStatus|ConsumerChange|Author)\.',
    'indexes': r'/index/|/(Index(es|Entry|Definition|Reader)|UniqueValues|Lookup|Hit)\.',
    'lookups and ranges': r'/lookup/|/(Extractor|WaitingReads|UsedShare|Narrowings|KeyRanges)\.',
    'leases': r'/(leader/Leases|LeaseNote)\.',
    'HTTP': r'/(http|json)/|/HttpEntrance\.',
    'computed updates': r'/compute/',
    'stored values, shared with the client': r'/kernel/values/',
    'security': r'/(Revocations?|Roles|access/Credential|CheckedToken|TlsContexts|SignedBookmark|NamePatterns)\.',
    'rolling upgrades': r'/(Releases|Versions|PlannedRestarts|RestartToken)\.',
    'merges and splits': r'/(Merge(s|r|Orders)|Split(s|ter)|Bisection|Boundary|Strain|UseSampler|ShareUse|EndedLeader|Final(Answers|Piece)|RetiredGroups)\.',
    'package documents': r'/package-info\.',
    'the rest': '',
}
lines = collections.Counter()
for path in subprocess.check_output(['git', 'ls-files', 'server', 'core'], text=True).split():
    if '/src/main/' in path and path.endswith('.java'):
        lines[next(name for name, pattern in FEATURES.items() if re.search(pattern, path))] += len(open(path).readlines())
for name in FEATURES:
    print(f'| {name} | {lines[name]:,} |')
print(f'| all | {sum(lines.values()):,} |')
