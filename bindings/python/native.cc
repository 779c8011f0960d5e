// roamtree._native: the asynchronous half of roamtree/c.h as Python functions, and nothing more.
// roamtree/_native.pyi lists them, and the package around it is written in Python.
//
// The client's thread never touches a Python object, so it never waits for the interpreter's lock.
// Clients and queues are capsules, which are freed with their last reference, so that neither can
// be freed while another thread is inside a function with it.
#define PY_SSIZE_T_CLEAN
#include <Python.h>

#include <array>
#include <memory>
#include <span>
#include <vector>

#include "roamtree/c.h"

namespace {

constexpr const char* kClient = "roamtree.client";
constexpr const char* kQueue = "roamtree.queue";
// An event loop does its other work between two batches.
constexpr size_t kMostResultsInBatch = 1024;

using Reference = std::unique_ptr<PyObject, decltype([](PyObject* held) { Py_DecRef(held); })>;

// These convert arguments for the "O&" of PyArg_ParseTuple.

int to_client(PyObject* object, roamtree_client** client) {
  if (object == Py_None) {
    PyErr_SetString(PyExc_ValueError, "The client is closed.");
    return 0;
  }
  *client = static_cast<roamtree_client*>(PyCapsule_GetPointer(object, kClient));
  return *client != nullptr;
}

int to_queue(PyObject* object, roamtree_queue** queue) {
  *queue = static_cast<roamtree_queue*>(PyCapsule_GetPointer(object, kQueue));
  return *queue != nullptr;
}

// The bytes belong to the object, which cannot change.
int to_bytes(PyObject* object, roamtree_bytes* bytes) {
  Py_ssize_t size = 0;
  if (PyBytes_Check(object)) {
    *bytes = {PyBytes_AsString(object), static_cast<size_t>(PyBytes_Size(object))};
  } else if (PyUnicode_Check(object)) {
    bytes->data = PyUnicode_AsUTF8AndSize(object, &size);
    bytes->size = size;
  } else {
    PyErr_Format(PyExc_TypeError, "Keys and values are bytes or str, not %R.", Py_TYPE(object));
    return 0;
  }
  return bytes->data != nullptr;
}

// These build results. Each returns a new reference, or null with an exception set.

PyObject* from_bytes(roamtree_bytes bytes) {
  return PyBytes_FromStringAndSize(bytes.data, static_cast<Py_ssize_t>(bytes.size));
}

PyObject* from_optional(const roamtree_bytes* bytes) {
  return bytes != nullptr ? from_bytes(*bytes) : Py_NewRef(Py_None);
}

PyObject* from_expiry(int64_t expires_at_ms) {
  return expires_at_ms != 0 ? PyFloat_FromDouble(static_cast<double>(expires_at_ms) / 1000)
                            : Py_NewRef(Py_None);
}

PyObject* from_row(const roamtree_row& row) {
  const Reference key(from_bytes(row.key));
  const Reference value(from_bytes(row.value));
  const Reference expires_at(from_expiry(row.expires_at_ms));
  return key && value && expires_at ? PyTuple_Pack(3, key.get(), value.get(), expires_at.get())
                                    : nullptr;
}

PyObject* from_step(const roamtree_path_step& step) {
  return Py_BuildValue("(sKsss)", step.node, step.group, step.where, step.move, step.why);
}

template <typename Item, typename Convert>
PyObject* tuple_of(std::span<Item> items, Convert convert) {
  Reference tuple(PyTuple_New(std::ssize(items)));
  for (Py_ssize_t index = 0; tuple && index < std::ssize(items); index++) {
    PyObject* item = convert(items[index]);
    if (item == nullptr || PyTuple_SetItem(tuple.get(), index, item) != 0) return nullptr;
  }
  return tuple.release();
}

PyObject* from_change(const roamtree_change& change) {
  constexpr std::array kKinds = {"put", "delete", "expire", "delete-range"};
  return Py_BuildValue(
      "(sNNNNN)", kKinds.at(change.kind), from_bytes(change.row.key),
      from_optional(change.kind == ROAMTREE_CHANGE_PUT ? &change.row.value : nullptr),
      from_expiry(change.row.expires_at_ms), from_optional(change.previous),
      from_optional(change.kind == ROAMTREE_CHANGE_DELETE_RANGE ? &change.to : nullptr));
}

PyObject* from_watched(const roamtree_result* result) {
  if (result->token == nullptr) return Py_NewRef(Py_None);
  return Py_BuildValue("(Nsii)",
                       tuple_of(std::span(result->changes, result->change_count), from_change),
                       result->token, result->in_force, result->is_instant);
}

PyObject* from_result(const roamtree_result* result) {
  const std::span row_steps(result->row_steps,
                            result->row_steps != nullptr ? result->row_count : 0);
  // A message may quote a path, which need not be UTF-8.
  return Py_BuildValue("(KiNLLNNNzKNKKN)", result->tag, result->outcome,
                       from_optional(result->value), result->expires_at_ms, result->ttl_ms,
                       tuple_of(std::span(result->rows, result->row_count), from_row),
                       tuple_of(std::span(result->path, result->path_length), from_step),
                       PyUnicode_DecodeFSDefault(result->message), result->request_id,
                       result->ended_rows, tuple_of(row_steps, PyLong_FromUnsignedLong),
                       result->failed_step, result->count, from_watched(result));
}

PyObject* open_client(PyObject* /*module*/, PyObject* arguments) {
  roamtree_client_options options{sizeof options};
  if (!PyArg_ParseTuple(arguments, "syLsK", &options.cluster, &options.credentials,
                        &options.timeout_ms, &options.policy, &options.cache_bytes)) {
    return nullptr;
  }
  const char* problem = nullptr;
  roamtree_client* client = roamtree_open(&options, &problem);
  if (client == nullptr) return PyUnicode_FromString(problem);
  return PyCapsule_New(client, kClient, [](PyObject* capsule) {
    auto* closing = static_cast<roamtree_client*>(PyCapsule_GetPointer(capsule, kClient));
    PyThreadState* thread = PyEval_SaveThread();
    roamtree_close(closing);
    PyEval_RestoreThread(thread);
  });
}

PyObject* counters(PyObject* /*module*/, PyObject* object) {
  roamtree_client* client = nullptr;
  if (!to_client(object, &client)) return nullptr;
  roamtree_counters totals{sizeof totals};
  PyThreadState* thread = PyEval_SaveThread();
  roamtree_read_counters(client, &totals);
  PyEval_RestoreThread(thread);
  return Py_BuildValue("(KKKKKKK)", totals.packets_sent, totals.packets_received, totals.bytes_sent,
                       totals.bytes_received, totals.ships, totals.fetches, totals.retries);
}

PyObject* new_request_id(PyObject* /*module*/, PyObject* /*none*/) {
  std::array<char, ROAMTREE_REQUEST_ID_SIZE> id{};
  roamtree_new_request_id(id.data());
  return PyUnicode_FromString(id.data());
}

PyObject* version(PyObject* /*module*/, PyObject* /*none*/) {
  return PyUnicode_FromString(roamtree_version());
}

PyObject* new_queue(PyObject* /*module*/, PyObject* /*none*/) {
  return PyCapsule_New(roamtree_queue_new(), kQueue, [](PyObject* capsule) {
    roamtree_queue_free(static_cast<roamtree_queue*>(PyCapsule_GetPointer(capsule, kQueue)));
  });
}

PyObject* fileno_of(PyObject* /*module*/, PyObject* object) {
  roamtree_queue* queue = nullptr;
  if (!to_queue(object, &queue)) return nullptr;
  const int fd = roamtree_queue_fd(queue);
  return fd < 0 ? PyErr_SetFromErrno(PyExc_OSError) : PyLong_FromLong(fd);
}

PyObject* take(PyObject* /*module*/, PyObject* arguments) {
  roamtree_queue* queue = nullptr;
  int32_t wait_ms = 0;
  if (!PyArg_ParseTuple(arguments, "O&i", to_queue, &queue, &wait_ms)) return nullptr;
  std::array<roamtree_result*, kMostResultsInBatch> room;
  PyThreadState* thread = wait_ms != 0 ? PyEval_SaveThread() : nullptr;
  const std::span batch(room.data(), roamtree_queue_take(queue, room.data(), room.size(), wait_ms));
  if (thread != nullptr) PyEval_RestoreThread(thread);
  PyObject* results = tuple_of(batch, from_result);
  for (roamtree_result* result : batch) roamtree_result_free(result);
  return results;
}

PyObject* give_up(PyObject* /*module*/, PyObject* arguments) {
  PyObject* handle = nullptr;
  roamtree_queue* queue = nullptr;
  uint64_t tag = 0;
  if (!PyArg_ParseTuple(arguments, "OO&K", &handle, to_queue, &queue, &tag)) return nullptr;
  // A client that is closed has given up all its calls.
  if (handle == Py_None) return Py_NewRef(Py_None);
  roamtree_client* client = nullptr;
  if (!to_client(handle, &client)) return nullptr;
  roamtree_give_up(client, queue, tag);
  return Py_NewRef(Py_None);
}

// Every operation takes a client, a queue, a tag, and a tuple of its own arguments.
struct Call {
  roamtree_client* client = nullptr;
  roamtree_queue* queue = nullptr;
  uint64_t tag = 0;
  PyObject* arguments = nullptr;
};

// `Start` returns false, with an exception set, if it did not start the call.
template <bool (*Start)(const Call&)>
PyObject* operation(PyObject* /*module*/, PyObject* arguments) {
  Call call;
  if (!PyArg_ParseTuple(arguments, "O&O&KO!", to_client, &call.client, to_queue, &call.queue,
                        &call.tag, &PyTuple_Type, &call.arguments)) {
    return nullptr;
  }
  return Start(call) ? Py_NewRef(Py_None) : nullptr;
}

template <auto Function>
bool start_lookup(const Call& call) {
  roamtree_bytes key{};
  roamtree_call_options options{sizeof options};
  if (!PyArg_ParseTuple(call.arguments, "O&L", to_bytes, &key, &options.timeout_ms)) return false;
  Function(call.client, key, &options, call.queue, call.tag);
  return true;
}

// Unless `given` is None, points the options at `expected`, which it fills in.
bool set_if_value(PyObject* given, roamtree_bytes& expected, roamtree_write_options& options) {
  if (given == Py_None) return true;
  options.if_value = &expected;
  return to_bytes(given, &expected) != 0;
}

template <auto Function>
bool start_write(const Call& call) {
  roamtree_bytes key{};
  roamtree_bytes value{};
  roamtree_bytes expected{};
  PyObject* if_value = nullptr;
  roamtree_write_options options{sizeof options};
  if (!PyArg_ParseTuple(call.arguments, "O&O&OLKzL", to_bytes, &key, to_bytes, &value, &if_value,
                        &options.ttl_ms, &options.flags, &options.request_id,
                        &options.timeout_ms) ||
      !set_if_value(if_value, expected, options)) {
    return false;
  }
  Function(call.client, key, value, &options, call.queue, call.tag);
  return true;
}

void delete_as_write(roamtree_client* client, roamtree_bytes key, roamtree_bytes /*value*/,
                     const roamtree_write_options* options, roamtree_queue* queue, uint64_t tag) {
  roamtree_delete_async(client, key, options, queue, tag);
}

bool start_scan(const Call& call) {
  roamtree_bytes from{};
  roamtree_bytes to{};
  roamtree_scan_options options{sizeof options};
  if (!PyArg_ParseTuple(call.arguments, "O&O&KKL", to_bytes, &from, to_bytes, &to, &options.limit,
                        &options.flags, &options.timeout_ms)) {
    return false;
  }
  roamtree_scan_async(call.client, from, to, &options, call.queue, call.tag);
  return true;
}

bool start_load(const Call& call) {
  PyObject* given = nullptr;
  roamtree_call_options options{sizeof options};
  if (!PyArg_ParseTuple(call.arguments, "O!L", &PyTuple_Type, &given, &options.timeout_ms)) {
    return false;
  }
  std::vector<roamtree_row> rows(PyTuple_Size(given));
  for (Py_ssize_t index = 0; roamtree_row & row : rows) {
    if (!PyArg_ParseTuple(PyTuple_GetItem(given, index++), "O&O&L", to_bytes, &row.key, to_bytes,
                          &row.value, &row.expires_at_ms)) {
      return false;
    }
  }
  roamtree_load_async(call.client, rows.data(), rows.size(), &options, call.queue, call.tag);
  return true;
}

// The calls from here on have the flags, the request ID and the timeout as their last argument.
template <typename Options>
int to_identity(PyObject* object, Options* options) {
  return PyArg_ParseTuple(object, "KzL", &options->flags, &options->request_id,
                          &options->timeout_ms);
}

constexpr auto* kToWriteOptions = to_identity<roamtree_write_options>;

struct Steps {
  std::vector<roamtree_step> steps;
  std::vector<roamtree_bounds> bounds;
};

int to_steps(PyObject* tuple, Steps* list) {
  const Py_ssize_t size = PyTuple_Size(tuple);
  if (size < 0) return 0;
  list->steps.resize(size);
  list->bounds.resize(size);
  for (Py_ssize_t index = 0; index < size; index++) {
    roamtree_step& step = list->steps[index];
    roamtree_bounds& bounds = list->bounds[index];
    step.bounds = &bounds;
    if (!PyArg_ParseTuple(PyTuple_GetItem(tuple, index), "iO&O&LL(LL)", &step.kind, to_bytes,
                          &step.key, to_bytes, &step.value, &step.ttl_ms, &step.delta, &bounds.min,
                          &bounds.max)) {
      return 0;
    }
  }
  return 1;
}

bool start_atomic(const Call& call) {
  Steps list;
  roamtree_write_options options{sizeof options};
  if (!PyArg_ParseTuple(call.arguments, "O&O&", to_steps, &list, kToWriteOptions, &options)) {
    return false;
  }
  roamtree_atomic_async(call.client, list.steps.data(), list.steps.size(), &options, call.queue,
                        call.tag);
  return true;
}

bool start_add(const Call& call) {
  roamtree_bytes key{};
  int64_t delta = 0;
  roamtree_bounds bounds{};
  roamtree_write_options options{sizeof options};
  if (!PyArg_ParseTuple(call.arguments, "O&L(LL)LO&", to_bytes, &key, &delta, &bounds.min,
                        &bounds.max, &options.ttl_ms, kToWriteOptions, &options)) {
    return false;
  }
  roamtree_add_async(call.client, key, delta, &bounds, &options, call.queue, call.tag);
  return true;
}

bool start_touch(const Call& call) {
  roamtree_bytes key{};
  int64_t ttl_ms = 0;
  PyObject* if_value = nullptr;
  roamtree_bytes expected{};
  roamtree_write_options options{sizeof options};
  if (!PyArg_ParseTuple(call.arguments, "O&LOO&", to_bytes, &key, &ttl_ms, &if_value,
                        kToWriteOptions, &options) ||
      !set_if_value(if_value, expected, options)) {
    return false;
  }
  roamtree_touch_async(call.client, key, ttl_ms, &options, call.queue, call.tag);
  return true;
}

int to_spans(PyObject* tuple, std::vector<roamtree_span>* spans) {
  const Py_ssize_t size = PyTuple_Size(tuple);
  if (size < 0) return 0;
  spans->resize(size);
  for (Py_ssize_t index = 0; roamtree_span & span : *spans) {
    if (!PyArg_ParseTuple(PyTuple_GetItem(tuple, index++), "O&KKII", to_bytes, &span.prefix,
                          &span.first, &span.last, &span.width, &span.big_endian)) {
      return 0;
    }
  }
  return 1;
}

bool start_prepare_spans(const Call& call) {
  std::vector<roamtree_span> spans;
  int64_t for_ms = 0;
  roamtree_write_options options{sizeof options};
  if (!PyArg_ParseTuple(call.arguments, "O&LO&", to_spans, &spans, &for_ms, kToWriteOptions,
                        &options)) {
    return false;
  }
  const roamtree_call_options read{sizeof read, options.timeout_ms};
  roamtree_prepare_spans_async(call.client, spans.data(), spans.size(), for_ms, &read, call.queue,
                               call.tag);
  return true;
}

bool start_claim(const Call& call) {
  std::vector<roamtree_span> spans;
  uint32_t count = 0;
  roamtree_bytes value{};
  Steps with;
  uint64_t flags = 0;
  roamtree_claim_options options{sizeof options};
  if (!PyArg_ParseTuple(call.arguments, "O&IO&LO&KO&", to_spans, &spans, &count, to_bytes, &value,
                        &options.ttl_ms, to_steps, &with, &flags,
                        to_identity<roamtree_claim_options>, &options)) {
    return false;
  }
  options.flags |= flags;
  options.with = with.steps.data();
  options.with_count = with.steps.size();
  roamtree_claim_async(call.client, spans.data(), spans.size(), count, value, &options, call.queue,
                       call.tag);
  return true;
}

bool start_take(const Call& call) {
  roamtree_bytes from{};
  roamtree_bytes to{};
  uint32_t limit = 0;
  roamtree_write_options options{sizeof options};
  if (!PyArg_ParseTuple(call.arguments, "O&O&IO&", to_bytes, &from, to_bytes, &to, &limit,
                        kToWriteOptions, &options)) {
    return false;
  }
  roamtree_take_async(call.client, from, to, limit, &options, call.queue, call.tag);
  return true;
}

template <auto Function>
bool start_on_range(const Call& call) {
  roamtree_bytes from{};
  roamtree_bytes to{};
  roamtree_write_options options{sizeof options};
  if (!PyArg_ParseTuple(call.arguments, "O&O&O&", to_bytes, &from, to_bytes, &to, kToWriteOptions,
                        &options)) {
    return false;
  }
  Function(call.client, from, to, &options, call.queue, call.tag);
  return true;
}

bool start_prepare(const Call& call) {
  roamtree_bytes from{};
  roamtree_bytes to{};
  int64_t for_ms = 0;
  roamtree_write_options options{sizeof options};
  if (!PyArg_ParseTuple(call.arguments, "O&O&LO&", to_bytes, &from, to_bytes, &to, &for_ms,
                        kToWriteOptions, &options)) {
    return false;
  }
  const roamtree_call_options read{sizeof read, options.timeout_ms};
  roamtree_prepare_async(call.client, from, to, for_ms, &read, call.queue, call.tag);
  return true;
}

void count_as_write(roamtree_client* client, roamtree_bytes from, roamtree_bytes to,
                    const roamtree_write_options* options, roamtree_queue* queue, uint64_t tag) {
  const roamtree_call_options read{sizeof read, options->timeout_ms};
  roamtree_count_async(client, from, to, &read, queue, tag);
}

bool start_watch(const Call& call) {
  roamtree_bytes from{};
  roamtree_bytes to{};
  roamtree_watch_options options{sizeof options};
  if (!PyArg_ParseTuple(call.arguments, "O&O&zKL", to_bytes, &from, to_bytes, &to, &options.resume,
                        &options.flags, &options.wait_ms)) {
    return false;
  }
  roamtree_watch_async(call.client, from, to, &options, call.queue, call.tag);
  return true;
}

PyMethodDef functions[] = {
    {"open", open_client, METH_VARARGS},
    {"counters", counters, METH_O},
    {"new_request_id", new_request_id, METH_NOARGS},
    {"version", version, METH_NOARGS},
    {"new_queue", new_queue, METH_NOARGS},
    {"fileno", fileno_of, METH_O},
    {"take", take, METH_VARARGS},
    {"give_up", give_up, METH_VARARGS},
    {"get", operation<start_lookup<roamtree_get_async>>, METH_VARARGS},
    {"explain_get", operation<start_lookup<roamtree_explain_get_async>>, METH_VARARGS},
    {"insert", operation<start_write<roamtree_insert_async>>, METH_VARARGS},
    {"put", operation<start_write<roamtree_put_async>>, METH_VARARGS},
    {"delete", operation<start_write<delete_as_write>>, METH_VARARGS},
    {"scan", operation<start_scan>, METH_VARARGS},
    {"load", operation<start_load>, METH_VARARGS},
    {"atomic", operation<start_atomic>, METH_VARARGS},
    {"add", operation<start_add>, METH_VARARGS},
    {"touch", operation<start_touch>, METH_VARARGS},
    {"claim", operation<start_claim>, METH_VARARGS},
    {"take_rows", operation<start_take>, METH_VARARGS},
    {"count", operation<start_on_range<count_as_write>>, METH_VARARGS},
    {"prepare", operation<start_prepare>, METH_VARARGS},
    {"prepare_spans", operation<start_prepare_spans>, METH_VARARGS},
    {"delete_range", operation<start_on_range<roamtree_delete_range_async>>, METH_VARARGS},
    {"watch", operation<start_watch>, METH_VARARGS},
    {}};

PyModuleDef definition = {PyModuleDef_HEAD_INIT, "roamtree._native", nullptr, 0, functions};

}  // namespace

PyMODINIT_FUNC PyInit__native() { return PyModuleDef_Init(&definition); }
