package transport

// WrapHandlers replaces the Inline and Blocking handlers of every registered method with the results of wrap.
// A test uses it to change the messages of a running server.
func (s *Server) WrapHandlers(wrap func(Method, Handler) Handler) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	routes := map[Method]*route{}
	for method, registered := range *s.routes.Load() {
		handlers := registered.Handlers
		for _, handler := range []*Handler{&handlers.Inline, &handlers.Blocking} {
			if *handler != nil {
				*handler = wrap(method, *handler)
			}
		}
		routes[method] = &route{Handlers: handlers}
	}
	s.routes.Store(&routes)
}
