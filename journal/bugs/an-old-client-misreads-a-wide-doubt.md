# A client of 0.4.0 misreads a doubt over very many shares

Reports: none. Harm: wrong answer. State: not reproduced.

**Found by** a reading of the code.

**How it showed.** It has not been run, so it has no test yet.

**Cause.** [Such a doubt](parking-a-wide-commit-kills-its-leaders.md) names only its lowest and highest share, and that client takes the two for the whole list.

**For users.** A client of 0.4.0 may show a commit over very many shares in one share while another still has it in doubt.
