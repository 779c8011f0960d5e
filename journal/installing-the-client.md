# Installing the client alone

**Decision.** One switch, `ROAMTREE_CLIENT_ONLY`, builds the layers that the client needs and looks for no other library. It is on when
another CMake project includes this one. `pip` reaches the same build through a backend of thirty lines, which runs the `wheel` target.
The tests of both take their object files from the main build.

## The problem

FetchContent configured the whole project, so it needed LMDB, jemalloc, CLI11, GoogleTest and more. `pip install` found no project.

## Options

| For | Option | Result |
|---|---|---|
| pip | scikit-build-core | The usual choice, but Debian 12 lacks it. Not tried |
| pip | setuptools, with a step that runs CMake | It would describe the package a second time. Not tried |
| pip | A backend in the repository | Chosen. The wheel is the one that `scripts/build wheel` makes |
| Tests | ccache | A fetched copy has other source and build paths, which are part of ccache's key. Not tried |
| Tests | A compiler launcher that preprocesses each source, and copies the main build's object | Chosen: 15 s for pip and 23 s for FetchContent, with four jobs on a busy machine |

The client's layers are now added before the server's. The order alone used to keep `store` or `home` from including `client`, so those layers now say so with `WITHOUT`.

## Rows of a temporary stay refused

`std::string first(client.scan({}).rows[0].key)` is safe, and does not compile. Allowing it would also allow `std::string_view first = client.scan({}).rows[0].key`,
which dangles, whether the index gives a view or a whole `Row`. The changelog names the form.

## A shallow clone is no source for pip

pip clones with `--filter=blob:none`. Given a `file://` URL of a shallow clone, git 2.39 then started fetches within fetches, 12,000 processes in eight minutes.
So the test makes a whole repository of its own, and never points pip at the checkout.
