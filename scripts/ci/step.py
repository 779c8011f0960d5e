"""What scripts/test is made of. A stage has steps, and a step has jobs, which are shell commands."""

from collections.abc import Callable
from dataclasses import dataclass


@dataclass(frozen=True)
class Step:
    name: str
    stage: str
    # One command, or a function that names several. That is called once the needs are met.
    work: str | Callable[[], dict[str, str]]
    # The steps that must have passed first.
    needs: tuple[str, ...] = ()
    # How many cores each job keeps busy. It finds the number that it gets in $CORES.
    cores: int = 1
    # Only ends a job that hangs, so it is at least three times what a job takes on those cores.
    limit_minutes: float = 30
    # It uses real clocks, and so must not wait for a core.
    is_timed: bool = False
    # The sections of scripts/packages.txt that it needs.
    packages: tuple[str, ...] = ()
    # The most disk that it takes, in GB.
    disk_gb: float = 0

    def commands(self) -> dict[str, str]:
        """By the name of each job."""
        if isinstance(self.work, str):
            return {self.name: self.work}
        return {f"{self.name}/{name}": command for name, command in self.work().items()}
