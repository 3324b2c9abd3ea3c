"""A directory on an ext4 image of its own, which can lose its unsynced writes."""

from pathlib import Path

from commands import run_command

IMAGE_SIZE = 512 << 20


class VolatileDisk:
    """Use it in a private mount namespace, whose end releases the loop device."""

    def __init__(self, mount_directory: Path, image_path: Path) -> None:
        self.mount_directory, self.image_path = mount_directory, image_path
        mount_directory.mkdir(parents=True, exist_ok=True)
        self.create_file_system()

    def create_file_system(self) -> None:
        with self.image_path.open("wb") as image:
            image.truncate(IMAGE_SIZE)
        run_command("mkfs.ext4", "-q", "-E", "lazy_itable_init=0", self.image_path)
        self.mount_image()
        (self.mount_directory / "lost+found").rmdir()

    def mount_image(self) -> None:
        """With this commit interval, only fsync writes the journal during a run."""
        run_command("mount", "-o", "loop,commit=3600", self.image_path, self.mount_directory)

    def discard_unsynced_writes(self) -> None:
        """The writers must have exited. The image lacks what is only in the page cache, until the
        unmount writes it."""
        copy_path = self.image_path.with_suffix(".copy")
        run_command("cp", "--sparse=always", self.image_path, copy_path)
        run_command("umount", self.mount_directory)
        copy_path.replace(self.image_path)
        self.mount_image()

    def remove_image(self) -> None:
        run_command("umount", "--lazy", self.mount_directory)
        self.image_path.unlink()

    def discard_all_files(self) -> None:
        run_command("umount", self.mount_directory)
        self.create_file_system()
